# An accepted loss also lost the objects that were repacked since the copies

## Found

By a model that tested the runbooks on real processes.

## Symptom

After `attest --accept-data-loss` from copies older than the quarantine, unchanged objects got 500. The command and the audit reported nothing, and the release let the collector delete their bytes.

## Cause

The relocations were lost with the clients' writes, so the rows referred to deleted inputs, and nothing to the outputs.

## Fix

If the [audit of a recovery](bug-old-recovery-point-refers-to-deleted-extents.md) finds dangling entries, it scans the later extents and repeats the relocations. A copy is
recognized by its key, length and random checksum seed. The release is refused until then.

A merged record has a new seed, and is used only if it is the whole current object. Matching other runs of locators by length was rejected, because it could return wrong bytes under valid checksums. Those keys are listed.

## Test

`TestAcceptedLossKeepsObjectsThatWereCompactedSinceTheCopies`

## Cost

Only with dangling entries: the record tables of all later extents are read, and the index is audited twice.
