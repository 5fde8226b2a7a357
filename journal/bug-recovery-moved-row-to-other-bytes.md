# A recovery moved a row to other bytes with its version ID

## Found

By a model that tested [the repetition of relocations](bug-accepted-loss-loses-repacked-objects.md), which caused it.

## Symptom

After an accepted loss, 4 and 8 of 100 keys returned overwritten bytes under the ETag of the newer object.

## Cause

A record with the row's version ID and size was taken for its copy. But all attempts of a CopyObject share that ID, and a failed one leaves its record.

## Fix

Such a record is read, and counts only if its bytes match the ETag.

## Test

`TestAcceptedLossMovesNoRowToOtherBytesOfItsVersionID`

## Cost

The recovery reads each repacked object whose seeds do not identify its copy.
