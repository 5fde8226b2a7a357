# Every range copied and loaded the state of all buckets

## Found

By a model that tested the limits of release 0.5.0 on real processes.

## Symptom

With 1,200 buckets, an empty range took 218 KB, and a split stalled PUTs for 3 s. Deleted buckets counted too.

## Cause

`applySplit` copied every group-local row of the parent to each child, including the markers, configurations and outbox states of buckets that have no key in the child. `rangestate.Load` then read all of them.

## Fix

A row of a bucket that does not overlap a range is *foreign* to it. No result depends on one, because each command and each read checks first that the range owns its key.

- A range loads no foreign row. That needs no cluster version, so the memory is released at the first start of this release.
- From cluster version 7, a split copies no foreign row, and the parent drops its own.
- The comparison of a range's replicas drops the foreign rows that release 0.5.0 or a recovery has left, so they leave the drives within `audit_period`.
- A range with the state of more than 2,000 buckets splits between buckets. Otherwise the last range of a hot bucket would own all later buckets, and move their rows in each of its splits.

The parent's load used to clear the outbox hints of the buckets that it had lost. It no longer sees those buckets, so it now removes their hints by key. Otherwise the archiver would poll them forever.

| Option | Verdict |
| --- | --- |
| Key the rows by their bucket, outside the group's local rows | Rejected. A bucket with several ranges needs a row in each, and checkpoints and the change log of 0.5.0 have the present keys. |
| Load each row on its first use | Rejected. It bounds neither the split nor, in a range that is used, the memory. |
| Drop the old copies by a command of the state machine | Rejected. The change log would get one deletion for each bucket and range, because it cannot express a span of local rows. |

## A mistake of the first fix

It assumed that nothing reads a foreign row. A model that tested a rolling upgrade found 18 reports of disagreeing replicas in 24 splits, without any wrong answer. The outcome that replicas compare includes the marker and the
configuration of each write's bucket, even if the range refuses the key, and replicas of 0.5.0 had loaded them. Such a write now reads the two stored rows, which are equal in all replicas of both releases.
A write that a split within its own bucket has misrouted reads nothing. `TestMisroutedWriteHasTheOutcomeOfAReplicaThatLoadedAllBuckets` fails without that, and the run on real processes has no report.

## Cost

One more range for about every 1,000 configured or deleted buckets. The marker of a deleted bucket stays forever in its own range, because it refuses the writes of a gateway with an old map.

## Tests

`TestSplitCopiesNoStateOfOtherBuckets`, `TestComparisonDropsTheStateOfOtherBucketsThatAnEarlierReleaseCopied`, `TestRangeWithManyBucketsSplitsBetweenThem` and `TestSplitRemovesTheOutboxHintOfAnotherBucket`.
On nine processes with three cores, the run with 1,200 buckets took 24 KB for each range, and its slowest PUT 0.19 s.
With 10,000 versioned and 10,000 deleted buckets, the index had 18 ranges. 378 further splits took 10 KB each, and the slowest PUT 0.41 s. Ten times as many deleted buckets were not measured.
