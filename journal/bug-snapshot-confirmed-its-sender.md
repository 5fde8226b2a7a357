# A lagging voter and the sender of its snapshot confirmed each other's wrong rows

## Found

By a model that reviewed the journal, as the remainder of the [cross-checks](cross-checks.md#snapshots).

## Symptom

A leader has lost a row, and sends a snapshot to a voter in its site. A GET then returned 404 for an acknowledged object, and a PUT with `If-None-Match` replaced it.
That lasted until a consistency check had ended, which with a site down is never, because two wrong voters of six leave no majority.

## Cause

A cross-check took any verified replica for a second witness. A voter stays verified after a snapshot, and forgot at a restart that it had never been compared.

## Options

| Option | Verdict |
| --- | --- |
| The voter is unverified until the check | Rejected earlier: the check can depend on it. |
| An uncompared copy neither serves nor confirms | Rejected on paper. A returning site would serve no read until all its ranges were scanned, and five voters could be left without a pair. |
| **Replicas of one origin do not confirm each other** | Built. |

## Fix

The recipient of a snapshot stores its *origin*, which is the sender or the sender's own origin, until its rows have matched a majority. The children of a split inherit it, and the answer to a cross-check carries it.
An answer of the same origin makes the replica ask the next peer. It counts only if every voter that is up has that origin: no comparison could find the damage then either, and reads must continue.

## Cost

After a site has been refilled by snapshots, its reads and conditional writes are confirmed in another site until each range has been compared, which adds a round trip between sites.
The origin is a new value of an existing key, and a new field of two messages. All three wait for cluster version 7.

## Test

`TestLaggingVoterAndItsSenderConfirmNoWrongRow`, also with a restart of the voter, and `TestComparisonEndsTheOriginOfACopy`. No fault removes a row from the memory of a real process.
