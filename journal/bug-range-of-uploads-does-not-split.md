# A range of incomplete uploads never split by size

## Found

By a model that tested the limits of release 0.5.0 on real processes.

## Symptom

A range whose rows were incomplete uploads exceeded `range_max_bytes` without a split. Health showed `RANGE_CANNOT_SPLIT`, with the remedy for increasing keys.

## Cause

`FindKeyAtSize` looked for split keys only among the rows of objects and histories, although those of uploads and parts count toward the size.

## Fix

It searches the uploads too, which costs a third bisection for each split key. Of the other kinds of rows, lookups accompany histories, and all rows of an outbox have one key.

## Test

`TestRangeOfIncompleteUploadsSplitsBySize` fails without the fix. On nine processes, 6,000 uploads with 7 KB of headers now divide a range of 4 MiB.
