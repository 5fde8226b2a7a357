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

That left three cases, which were reproduced in one process: a recovery before those checkpoints, a discarded history of control with higher map versions,
and a minority that was emptied without a contradiction. All depended on control to record the fork, so the evidence is now in the log itself.

- Each link and manifest names the leadership that wrote it. In one history, the leaderships of a key have disjoint positions and equal history digests, so a violation proves a fork without clocks.
  The ID is random, because restored voters repeat terms. Change digests would not suffice: they cannot show a later history without writes.
- After that proof, a leadership truncates those that precede it both by time and by extent IDs. A restored voter has restarted, so its extents are newer.
  The node that restores the keys decides this from the log that it reads anyway, and replaces a discarded checkpoint. `undelete` uses the same code.
  A first version sought the proof only among the keys that the node restored. On real processes, it missed the ranges that the discarded history had split off.
- Surviving replicas can hold either history. They are refused unless the log reaches their position, or only the later history has reached their generation.
- A contradicted replica still sent its coverage, so its leader omitted the changes up to the discarded positions from the log. Only verified replicas now send theirs.

What remains:

- If the two orders disagree, or a later leadership has lower positions without a proof, as after the retention has deleted the start of the fork, `recover` only warns. The second
  case leaves the same records as one history whose clock stepped back between two elections, so times alone discard nothing.
- It cannot see a fork below cluster version 5. A fork before a long unlogged term was [fixed later](bug-fork-rules-guessed-from-positions.md).

## Test

`TestRecoveryIgnoresTheLogOfAContradictedMinority`, `TestRecoveryBeforeTheCheckpointsOfAForkIgnoresTheDiscardedHistory`, `TestRecoveryOfControlIgnoresADiscardedHistoryWithHigherMapVersions`,
`TestRecoveryIgnoresAMinorityThatWasEmptiedBeforeItsContradiction`, those of `test/correctness/recovery/recovery_fork_test.go`, and `TestJudgeForks`.

## Cost

Two checkpoints of every group per contradiction. About 130 bytes and a second copy of the span in each link, before compression, and one allocation for each batch that a leader applies.
A log with a fork is read twice, and its survivors can be refused while it is retained. It needs cluster version 5.
