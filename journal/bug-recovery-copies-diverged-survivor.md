# A recovery copied one survivor's wrong row

## Found

By a model that followed leads from reading the code.

## Symptom

One bit of a key was wrong in a surviving replica. After the recovery the object returned 404 and a key that nobody wrote returned 200, with health `ok`. The wrong replica also won over three intact ones.

## Cause

The newest survivor was the only source of the rows, and the log before its position was skipped.

## Fix

Each page of rows must be the same on two survivors at the same position. A survivor without such a witness is replaced by the checkpoint and the log, if they reach its position.
If they do not, the recovery fails until the operator empties that store or adds `--trust-single-survivor`.

Ignoring such a survivor was rejected: it can have the only copy of acknowledged writes.

## Test

`TestRecoveryDoesNotCopyADivergedSurvivor`, `TestRecoveryNeitherDropsNorTrustsTheEntriesOfASingleSurvivor`.

## Cost

A survivor's rows are read twice. A loss under load with a single survivor needs the operator's decision. `attest --accept-data-loss` uses the newest copy also without a witness.
