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
GetBucketVersioning with the source's name in the header `X-Tristore-Target-Id` returns that ID, if an enabled rule has that name. The first form asked with GetBucketReplication, and a further tester found that a key with only the documented rights then made a two-way replication pass for a one-way one. While the third bucket does not answer, the key is retried.

## Test
`TestChainToBucketWithNameOfSourceIsNotTwoWay`.

## Cost
In a two-way replication, one more request for each comparison of a key whose current version at the target is a delete marker or a client's.
