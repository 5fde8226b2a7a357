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

A recovery before those checkpoints can still mix the histories. So can one of control, if its discarded history had reached a higher map version. `undelete` reads both histories.

## Test

`TestRecoveryIgnoresTheLogOfAContradictedMinority`

## Cost

Two checkpoints of every group per contradiction. It needs cluster version 5.
