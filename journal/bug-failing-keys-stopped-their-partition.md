# Failing or slow keys stopped the copies and deletions of others

## Found

By a model that tested the connectors, in three ways: more than 100 keys that the target refused with 403, a refused key with a due deletion, and one key whose errors took 30 s each. It was known that a large key or a locked version delayed its partition.

## Cause

A batch ended with its last key. Only seven error codes could be skipped once the failure list was full, a key with a deletion never was, and attempts were counted in place of time.

## Fix

Each key has its own attempts, and retries have their own slots. The task reads on, and its cursor follows the oldest unfinished batch. A key is listed after two minutes of any error, including one of the source, such as an envelope that cannot be opened. Only the time counts in which the target answered a check.
A deleter leaves the copying to the followers, keeps a refused deletion for a retry, and waits only for the follower's work on that very key.
A listed key that the source no longer has is dropped even during an outage, and a finished scan stores no boundary of its span, so that an erasure finds no name there.

## Test

`TestRefusedKeysBeyondFailureListDelayNoOther`, `TestSlowKeyDelaysNoOtherAndIsListedInTime`, `TestSlowKeyDelaysNoDeletionOfAnother`, `TestRefusedKeyDelaysNoOtherDeletion` and `TestOutageKeepsNoDeletedKeyInFailureList` failed before the fix. No test damages an envelope.

## Cost

A task has up to 10,000 keys in progress, and a restart repeats the events since its oldest one. 64 keys that are slow at once occupied all slots for first attempts, until [a later fix](bug-remaining-faults-of-the-backup.md).
