# Overlapping rules left due versions for the next day

## Found

By a model that tested the S3 interface.

## Symptom

A due noncurrent version outlived its day's scan.

## Cause

The expiry of a rule with `NewerNoncurrentVersions` names the newer versions that must still exist. Another rule expired those in the same scan, so the range refused it.

## Fix

A version that the scan expires does not count as retained.

One case remains open, which a model that tested this fix found. The removal of a version restarts the age of the one below it, so the range can refuse
that one's expiry, and the scan has then not counted it for an older version. Counting it is the original bug. The next day's scan removes the older version.

## Test

`TestNoExpiryRetainsAVersionThatTheSameScanExpires`. `TestOverlappingRulesWithDifferentAgesLeaveNoDueVersion` is expected to fail.

## Cost

None.
