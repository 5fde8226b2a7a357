# Repair hid deleted extents from a recovery

## Found

By a model that tested the operator's tools, in two scripts on real processes.

## Symptom

`attest --accept-data-loss` continued from copies that were older than the quarantine, and one data drive had died. It exited with 0 and listed no key, while 39 of 60 untouched objects gave status 500.
Their repacked copies were intact, and the release let the collector delete them. After an interruption of 90 s, no drive had to fail. Plain `recover` likewise restored deleted keys of a full cluster without their data.

## Cause

The restored control has rows of extents that were deleted since. Repair starts as soon as control does, finds no file, and marks every slot as missing.
The recovery examines the files later, and ignored the absence of a file in a missing slot, because that is expected. With all slots missing nothing was absent, so the extent counted as intact, and its keys were neither relocated nor listed.

## Fix

The files decide, whatever the row says. An extent that lacks files, and that the remaining ones cannot decode, is always searched for copies; an empty file counts as absent, which no test covers.
The check of quarantined extents also reads the missing slots.
The first fix still counted a missing slot as a holder beside a remaining file, because its former drive may have it. An inventory's marks look the same, so that exception is gone too.
The listing includes the former drives that answer, and no row is removed without tombstones.

Stopping repair until the audit was rejected on paper. That can take hours, inventories, scrubs and reads set the same marks, and the copies can have them already.

Since an inventory follows each opening of a drive, those marks appear in every such recovery, and health showed `STRIPES_UNDECODABLE` until the release, when the collector can search the index.
From cluster version 7, the recovery therefore quarantines a deleted extent that has tombstones and no references. One without tombstones keeps the finding until the release: it may be a lost output of the repacker, which a repeated recovery must still see.

## Test

`TestAcceptedLossFindsTheCopiesOfADeletedExtentThatRepairHasMarked`, `TestRecoveryRemovesTheKeysOfAFreedExtentThatRepairHasMarked`, `TestMissingSlotsDoNotHideADeletedExtent`.

## Cost

A recovery now also lists, or warns of, the keys of an extent that had lost too many files before it.
