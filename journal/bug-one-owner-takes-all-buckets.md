# One owner could take all 10,000 buckets

## Found

By a model that reviewed the journal.

## Symptom

Once one owner had created 10,000 buckets, no other owner could create one. The same held for the bytes of bucket configurations: one owner could fill control's 32 MiB,
or a gateway's budget, and the others could then store no policy, not even one that denies.

## Cause

All three limits apply to the cluster, because every node caches every bucket. Amazon's limit applies to each account.

## Options

| Option | Verdict |
| --- | --- |
| A lower limit for each owner | Rejected. It refuses what a cluster with one owner may do today. |
| A share that depends on the number of owners | Rejected. An owner who is created later finds the cluster full. |
| 10,000 for each owner | Rejected. The map must fit one message, and every node's memory. |
| A reserve above each limit | Chosen. |

## Fix

Each limit has a reserve of a tenth, which is open only to an owner that has at most a hundredth of the limit: 100 buckets, or 327 KiB. `cluster.BucketUsage` has the rule for all three. Control applies it from cluster version 7.
One owner alone meets the same limits as before. It takes eleven owners to exclude another one, and only an administrator creates owners.

## Cost

The map can have 11,000 buckets and 35.2 MiB of them. That leaves 8.8 instead of 12 MiB of its message for the topology.

## Tests

`TestOneOwnerCannotTakeAllBuckets`, `TestOneOwnerCannotTakeAllBytesOfConfigurations` and `TestOneOwnerCannotTakeTheWholeBucketBudget` fail without the reserve.
On nine processes, an owner with 10,000 buckets was refused, and a second owner then created 100 and was refused the next.
