# A refused recovery counted as an interrupted one

## Found

By a model that tested `recover` on real processes.

## Symptom

`recover` restored some ranges, and refused the single survivor of another. Its repetition printed the time of the checkpoints as the recovery point, and exited with 2, although the log was complete.

## Cause

A run [stores a pessimistic result](bug-repeated-recovery-printed-late-point.md) before it restores a range, and replaced it only if every node succeeded.

## Fix

A node that refuses a survivor, or a log that needs silent nodes, has restored nothing from the log. If every other node has answered, the run stores their results.
Any other error still counts as an interruption.

## Test

`TestRepeatedRecoveryWarnsOfNoGapAfterARefusal`

## Cost

The refusal for silent nodes has the new RPC error code 712.
