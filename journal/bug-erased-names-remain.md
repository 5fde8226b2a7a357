# Some erased names remained

**This bug is open for some range boundaries.**

## Found

Models that searched all files after an erasure. The manual listed these locations as not covered.

## The names of deleted buckets

They stayed in three places in control. Ranges have only a bucket's ID, and a digest of its rules.

| Location | Fix |
| --- | --- |
| The row of the deleted bucket, until 100 later deletions or revocations | Control drops the rows before each request for an erasure, and 32 times per erasure cycle. |
| The stored result of a CreateBucket for an existing name, until 262,144 later commands | A stored result has no detail. The step to cluster version 7 removes the earlier ones. |
| Former rows in the Raft log and in Pebble's files, including those with policies and the prefixes of lifecycle rules | Each control store is purged like an index store, and `erase status` waits for it. A store of 0.5.0 is purged at once. |

An earlier note proposed to clear the name after the quarantine, because `undelete` needs it. The checkpoints with the name would then have needed a second quarantine, which doubles the time of an erasure.
But `undelete` already finds a dropped bucket in the recovery points, so the row can go at once, and the name leaves with the same recovery extents as the bucket's keys.
Buckets and revoked keys share one tombstone floor. The drop rewrites the revoked keys, so that `keys list` still shows them.

The purge of clear secrets took any earlier purge for its own. It now has a separate record, or a periodic purge before the first master key would have suppressed it.

**Cost.** One compaction of each control store per cycle, and a snapshot for a voter that is down then. An erasure waits for offline control nodes.
If a metadata recovery brings back objects of a bucket whose row was dropped, the bucket belongs to `root`, as it did after 100 later deletions.

**Tests.** `TestRequestedErasureLeavesNoNameOfADeletedBucket`, `TestShortestAcceptedErasurePeriodIsMet`, `TestUndeleteFindsABucketThatAnErasureHasDropped` and `TestStoredResultsNameNoBucketAfterTheUpgrade`.
On nine processes of 0.5.0, 11 files had the name of a deleted bucket. After a rolling upgrade and an erasure, none had. `undelete` restored an object of a dropped bucket during that erasure, and a metadata recovery after it returned every version.

## Range boundaries

A split took the shortest prefix at the exact quantile. That looked sufficient, but the quantile often lies between two keys of one account, and the prefix then has the whole name.
A boundary now moves by up to an eighth of a child, if that shortens it by more than two bytes. A split by size had a tolerance of 1/256, and has the same eighth.

| Split | Boundaries with a whole name, before | After | Largest child, in multiples of the mean |
| --- | --- | --- | --- |
| By load, 200 accounts, 3,000 sampled keys | 17 of 19 | 0 | 1.10 |
| The same with 2,000 accounts | 7 of 19 | 0 | 1.01 |
| The same with a million accounts | 0 | 0 | 1.01 |
| By size, 100 accounts | 2 or 3 of 4 | 0 | Not measured |

On real processes with a limit of 150 writes per range, three alternating runs of 8 s gave these sums. The samples are smaller there, and an account that has a quarter of a child's load is still divided.

| Accounts | Boundaries with a whole name, before | After |
| --- | --- | --- |
| 300 | 15 of 44 | 0 of 43 |
| 60 | 26 of 33 | 7 of 38; the worst run had 5 of 17 |

With a limit of 60, the 60 accounts needed about 30 ranges, and the change gained nothing. The triggers of a split are unchanged.
`TestBoundariesLieBetweenAccounts` and `TestSplitBySizeLiesBetweenAccounts` fail without the change.

**What remains.** Every key between two keys starts with their common prefix. No split can therefore divide one hot or large account without storing its name, and the same holds for neighbors that differ only in the last byte.
`admin split` stores the operator's key, and the boundaries of earlier releases stay. Only a later change of the boundary could remove those.

The smallest such change splits at a short key above the boundary, and merges the empty range between the two into its left neighbor. It was worked out on paper and not built, because a group's span would grow for the first time:

- All stores of a cell share one key space. A store whose replica of the empty range lags still has its deleted rows, which the grown neighbor would serve.
- The neighbor must take over the results of writers, or the retry of an old PUT would restore a deleted object. It needs the floors, the version number and the outbox too.
- The recovery assigns changes to descendants by their spans, and a store confirms a skipped child by its ancestor's span. Both rely on spans that only shrink.

A mistake in any of these loses or resurrects objects, which is worse than the bug. `TestErasureLeavesNoNameInRangeBoundaries` is expected to fail.

## Other locations

| Location | State |
| --- | --- |
| The failed keys of a replication | They leave its record also while its target is down (`TestOutageKeepsNoDeletedKeyInFailureList`). |
| The error of a replication | It names a key only while that is retried, and an outage of the target replaces it. That was read in the code. |
| The position of a scan | It is a whole key, and stays while an outage of the target stalls the scan. That was read in the code, and is not fixed. `erase status` lists every replication as not covered. |
| The key of the first dangling entry | It stays in the header until the next audit of its range. An erasure after that audit now removes it from control's files. |
| A control store that was set aside | It is not deleted, because nothing proves that control has all of its commits. |
| Logs | They go to standard error, and the cluster does not store them. |
