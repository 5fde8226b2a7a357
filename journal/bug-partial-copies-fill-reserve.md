# Partial copies filled the reserve of a full cluster

## Found

A model that ran a cluster on full drives.

## Symptom

Compaction started outputs that did not fit. Their partial files filled the reserve until the end of their quarantine, and deletes
released nothing.

## Cause

Control checked the space for the outputs of packing, but admitted those of compaction at any size and in any number.

## Fix

Control admits such an output only if every drive of the group has space for it, beside the other outputs. A refusal makes the
next output smaller, down to 1 MiB.

At first only the leader's memory reserved an output's space, for 5 s plus its duration at 7 MB/s. A slower output, or a change of the leader,
still overcommitted the reserve. From cluster version 5, the extent's row also holds its size until the seal, and the group's summary adds those up.

## Test

`TestCompactionStartsOnlyOutputsThatFitIntoTheReserve`, `TestUnfinishedOutputKeepsItsReservation`, `TestOutputIsReservedUntilItsSeal`.

## Cost

While an output is reserved, its written part counts twice. In its first 5 s, all of it can.
