# A recovery preferred the log of a discarded history

## Found

By a model that tested the runbooks on real processes.

## Symptom

After an unwitnessed restore, the operator emptied the contradicted minority. A later `recover` exited with 0, and replaced writes from 30 s before the loss by those of the minority.

## Cause

Both histories were in the log, with the same generations and overlapping indexes. Only an accepted loss started a new incarnation.

## Fix

Whenever the set of contradicted nodes changes, control records the map version and requests checkpoints. Those supersede all checkpoints and change sets that were written
under an earlier map, whatever their positions. Starting an incarnation in the runbook was rejected: it stops and copies every range, and depends on the operator.

The test also showed that a gateway could keep routes of the discarded history, and then found no leader for those keys. It now forgets its routes when that version rises.

Three cases remain open. All were reproduced in one process, and no repair was attempted. `undelete` also reads both histories.

- A recovery before those checkpoints mixes the histories. It warns if a base is older than the fork version of the map. It cannot if control is restored from a log that lacks that version.
- A recovery of control replays a discarded history with a higher map version and generation. It warns if a change follows the checkpoint by position and precedes it by 5 s,
  or if another checkpoint has a later fork version. Times do not decide what is replayed, because clocks can be wrong. With 900 more map changes and no replaced voter it did not reproduce.
  If voters of the majority were replaced in the discarded history, they were contradicted too, and the runbook then starts an incarnation.
- If the minority is emptied before control hears of a contradiction, no fork is recorded, and a recovery replays its history without a warning. In one setup, with 50 more map changes before
  its voters were replaced, a running minority was not contradicted: after 30 s, health showed only `VOTER_DOWN` and `REPLICA_UNVERIFIED`. The cause of that is unknown.

## Test

`TestRecoveryIgnoresTheLogOfAContradictedMinority`. Expected to fail, but requiring the warning: `TestRecoveryBeforeTheCheckpointsOfAForkIgnoresTheDiscardedHistory` and
`TestRecoveryOfControlIgnoresADiscardedHistoryWithHigherMapVersions`. `TestRecoveryIgnoresAMinorityThatWasEmptiedBeforeItsContradiction` is expected to fail too.

## Cost

Two checkpoints of every group per contradiction. It needs cluster version 5.
