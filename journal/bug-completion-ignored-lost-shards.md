# A multipart upload was completed below the durability rule

## Found

By a model that tested the core on real processes.

## Symptom

Two drives with shards of a part failed, and their rebuild was pending. CompleteMultipartUpload got 200, and a site plus a drive then made the object unreadable.

## Cause

Only the commits of PutObject and UploadPart [evaluated the rule again](bug-slow-put-ignored-recorded-damage.md).

## Fix

The completion reads the rows of its parts' extents, and gets `SlowDown` while failed drives and missing slots leave one below the rule.
A missing slot on an offline drive counts only if it was replaced or reported as damaged. A seal during a site outage lists that site's slots as missing,
although they hold the acknowledged stripes, so counting them would refuse such uploads for the whole outage. Without control, only the map counts.

A copy of a key onto itself has no such check: it stores no bytes, and its object was acknowledged before.

## Test

`TestCompletionWaitsForTheRepairOfItsParts`, `TestIntactSlotsOmitOnlyKnownLosses`

## Cost

One call to control for each completion, and up to 1 s without control. After a site outage, a completion can wait for the backfill of its extents.
