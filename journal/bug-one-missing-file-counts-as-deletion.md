# A recovery took one missing file for a deleted extent

## Found

By a model that read the recovery code.

## Symptom

The only drive that answered lacked its file of an extent whose quarantine had ended. The extent stayed quarantined, although the recovered index could refer to it.

## Cause

Drives that did not answer counted as lacking the file.

## Fix

An extent counts as deleted only if it could not be decoded even with those drives. Otherwise it returns to the collector.

## Test

`TestRecoveryDoesNotTakeOneMissingFileForADeletion`.

## Cost

A deleted extent whose drives mostly do not answer returns as sealed, and counts as damaged until it is collected again.
