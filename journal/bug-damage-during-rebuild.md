# Damage that was reported during a rebuild was forgotten

## Found

A model that tested disk faults on real processes.

## Symptom

A bit flipped in the finished part of a running rebuild. `verify` reported it, but the shard stayed corrupt at full margin.

## Cause

A report added the slot to the missing slots, which already had it. The rebuild then cleared the slot.

## Fix

From cluster version 5, the row keeps the revision of the last report for each missing slot. A rebuild that was planned from an
earlier revision leaves the slot missing, and the next pass verifies the file.

Rejected without a build: requiring an unchanged revision. Hints of garbage and reports for other slots change it too, so a busy
extent would never complete.

## Test

`TestDamageReportedDuringRebuildIsRepaired`, `TestDamageOfMissingSlotIsRecordedFromItsClusterVersion`.

## Cost

A GET that meets a block before its rebuild also reports it. The file is then read once more, and completes one retry later.
