# Partial copies filled the reserve of a full cluster

## Found

A model that ran a cluster on full drives.

## Symptom

Compaction started outputs that did not fit. Their partial files filled the reserve until the end of their quarantine, and deletes
released nothing.

## Cause

Control checked the space for the outputs of packing, but admitted those of compaction at any size and in any number.

## Fix

Control admits such an output only if every drive of the group has space for it, beside the recent outputs. A refusal makes the
next output smaller, down to 1 MiB. An output's space stays reserved for 5 s plus its duration at 7 MB/s. A slower output, or a
change of the control leader, can still overcommit the reserve.

## Test

`TestCompactionStartsOnlyOutputsThatFitIntoTheReserve`. `TestUnfinishedOutputKeepsItsReservation` shows both remaining cases, and is
marked as expected to fail. Their fix needs the size of each open output in the replicated state, and was not attempted.

## Cost

While an output is reserved, its written part counts twice.
