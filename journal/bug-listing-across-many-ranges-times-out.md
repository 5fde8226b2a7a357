# A listing across many ranges never succeeded

## Found
By a model that tested the index on real processes.

## Symptom
With 730 date prefixes, a range boundary in each, and sites 20 ms apart, every listing with a delimiter got `503 SlowDown` after 10 s.

## Cause
One timeout covered a whole page, but the sequential reads of a page have no bound: each common prefix that spans a boundary costs one, and so do every 32 empty ranges.
At the timeout, the collected entries were discarded.

## Fix
The timeout applies to each read. After 32 rounds of reads, a page that has two entries ends before its last one, with `IsTruncated`.
Objects, versions and uploads share that code. A page without entries continues, because a marker can name only a listed key.

## Test
`TestListingOfPrefixesThatSpanRangesCompletes`.

## Cost
Such listings have more pages. A page across thousands of empty ranges still takes one round trip for every 32, and DeleteBucket has 60 s for all its steps.
