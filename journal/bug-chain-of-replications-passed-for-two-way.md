# A chain of replications passed for a two-way one

## Found
By a model that tested the backup on real processes. The bucket `photos` replicated to a mirror, and that to a bucket `photos` at MinIO. After a mistaken DELETE at the mirror, a verification passed, and a restore had the photo deleted. Release 0.5.0 passed that case.

## Cause
In a two-way replication, the target's delete markers are those of its clients, and stay. The replicator recognized one by the bucket's name in any rule of the target, even a disabled one.

## Options

| Option | Verdict |
| --- | --- |
| Compare the endpoints | A cluster does not know the URLs under which others reach it. |
| Store the target's ID in the configuration | Existing configurations lack it, and a replaced destination changes it. |
| **The target's gateway asks its own target for its bucket ID** | Built. |

## Fix
If an enabled rule names the source, a second GetBucketReplication with the header `X-Tristore-Target-Id` returns that ID. While the third bucket does not answer, the key is retried.

## Test
`TestChainToBucketWithNameOfSourceIsNotTwoWay`.

## Cost
In a two-way replication, two more requests for each comparison of a key whose current version at the target is a delete marker or a client's.
