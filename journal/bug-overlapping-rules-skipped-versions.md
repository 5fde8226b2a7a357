# Overlapping rules left due versions for the next day

## Found

By a model that tested the S3 interface.

## Symptom

A due noncurrent version outlived its day's scan.

## Cause

The expiry of a rule with `NewerNoncurrentVersions` names the newer versions that must still exist. Another rule expired those in the same scan, so the range refused it.

## Fix

A version that the scan expires does not count as retained.

## Test

`TestNoExpiryRetainsAVersionThatTheSameScanExpires`

## Cost

None.
