# Overlapping rules left due versions for the next day

## Found

By a model that tested the S3 interface.

## Symptom

A due noncurrent version outlived its day's scan.

## Cause

The expiry of a rule with `NewerNoncurrentVersions` names the newer versions that must still exist. Another rule expired those in the same scan, so the range refused it.

## Fix

A version that the scan expires does not count as retained.

A model that tested this fix found another case. The removal of a version restarted the age of the one below it, so the range could refuse
that one's expiry, and the scan had then not counted it for an older version. Counting it is the original bug. Since release 0.5.0 a version stores when it was superseded, in the write that moves it to the history.

Delete markers still take their age from the next version, and so can expire late. They hold no bytes and count for no `NewerNoncurrentVersions`. Storing their time would need a seek into the history
for each PUT of a new key. Storing it when the successor is removed would step over the tombstones of all versions that were removed before, which is quadratic. Neither was built.

## Test

`TestNoExpiryRetainsAVersionThatTheSameScanExpires`, `TestOverlappingRulesWithDifferentAgesLeaveNoDueVersion`, `TestRemovalOfASuccessorRestartsNoNoncurrentAge`.

## Cost

Eight bytes in each noncurrent row. It needs cluster version 6.
