# Two buckets that replicated to each other undid a deletion

## Found

By a model that compared the behavior with users' reports about other stores.

## Cause

A cycle was detected only when a version left its own bucket for the second time, so the first replica was written back above the delete marker. Each side also "corrected" the other side's writes and markers.

## Fix

A gateway names the bucket's ID in its response to GetBucketVersioning, and a replica whose origins include that ID is skipped. Before a task supersedes a version or a marker that it has not written, it asks whether the target replicates to its bucket. Refusing the configuration was rejected, because another cluster can be configured later.

## Test

`TestTwoWayReplicationKeepsDeletionsAndWrites` failed before the fix.

## Cost

One request before such a correction. In a chain whose third bucket has the name of the first, the second counts as replicating back, and a foreign marker there is not corrected.
