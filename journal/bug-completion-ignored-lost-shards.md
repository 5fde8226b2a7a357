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
completed an upload whose stripes had skipped such a drive before another one failed. It also completed uploads despite damage in an open extent, and although an extent was sealed before the part.
The first now gets `SlowDown`, and the second `InvalidPart`. Without control, only the map counts.

A copy of a key onto itself has no such check: it stores no bytes, and its object was acknowledged before.

## Test

`TestCompletionWaitsForTheRepairOfItsParts`, `TestCompletionCountsNoMissingOfflineSlotBesideALoss`, `TestCompletionContinuesAfterASealInASiteOutage`, `TestSlotsAreIntactUncertainOrLost`, `TestRecordBeyondAFinalSealIsAnInvalidPart`

## Cost

One call to control for a completion with a part that is [over 2 s old](completion-latency.md), and up to 1 s without control. A completion can wait for the seal of a damaged extent, up to `extent_max_age`, and for a backfill after a site outage.
If a drive of its extent fails just before that drive's site, it can wait for the whole outage, although its parts satisfy the rule.
