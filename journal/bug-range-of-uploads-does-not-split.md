# A range of incomplete uploads never splits by size

**This bug is open.**

## Found

By a model that tested the limits of release 0.5.0 on real processes. No fix was attempted.

## Symptom

A range whose rows are incomplete uploads exceeds `range_max_bytes` without a split. Health shows `RANGE_CANNOT_SPLIT`, with the remedy for increasing keys.

## Cause

`FindKeyAtSize` looks for split keys only among the rows of objects and histories, although those of uploads and parts count toward the size.

## Test

`TestRangeOfIncompleteUploadsSplitsBySize` is expected to fail.
