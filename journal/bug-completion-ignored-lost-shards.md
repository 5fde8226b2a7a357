# A multipart upload was completed below the durability rule

## Found

By a model that tested the core on real processes.

## Symptom

Two drives with shards of a part failed, and their rebuild was pending. CompleteMultipartUpload got 200, and a site plus a drive then made the object unreadable.

## Cause

Only the commits of PutObject and UploadPart [evaluated the rule again](bug-slow-put-ignored-recorded-damage.md).

## Fix

The completion reads the rows of its parts' extents, and gets `SlowDown` while failed drives and missing slots leave one below the rule.
A seal during a site outage lists that site's slots as missing, although they hold the acknowledged stripes, so counting them would refuse such uploads for the whole outage.
Missing slots on offline drives are therefore ignored, but only while no other slot is lost. The first fix always ignored them, and a model that tested it
completed an upload whose stripes had skipped such a drive before another one failed. Without control, only the map counts.

A copy of a key onto itself has no such check: it stores no bytes, and its object was acknowledged before.

## Test

`TestCompletionWaitsForTheRepairOfItsParts`, `TestCompletionCountsNoMissingOfflineSlotBesideALoss`, `TestCompletionContinuesAfterASealInASiteOutage`, `TestSlotsAreIntactUncertainOrLost`

## Cost

One call to control for each completion, and up to 1 s without control. During and after a site outage, a completion can wait for the rebuild or backfill of its extents.
