# Every range copies and loads the state of all buckets

**This bug is open.**

## Found

By a model that tested the limits of release 0.5.0 on real processes. No fix was attempted.

## Symptom

With 1,200 buckets, an empty range took 218 KB, and a split stalled PUTs for 3 s. Deleted buckets count too.

## Cause

`applySplit` copies every group-local row of the parent to each child, including the markers and configurations of buckets that have no key in the child. `rangestate.Load` then reads all markers.

## Test

`TestSplitCopiesNoStateOfOtherBuckets` is expected to fail. It counts the rows, and does not measure the stall.
