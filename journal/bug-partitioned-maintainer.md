# A maintainer behind a failed link kept its groups

## Found

A model that tested the storage tier on real processes, and a failure of `TestGatewayWithoutWritableGroupDoesNotStopCollection` in
CI.

## Symptom

While the link between two sites was down, 6 to 8 groups rebuilt nothing. In CI, one shard file of 20,480 bytes was never deleted.

## Cause

The maintainer of a group was chosen by heartbeats alone, and those are relayed. Its rebuilds, seals, scrubs and deletions call
the drives directly.

With only the [fix of the spare extents](bug-idle-gateway-stops-collection.md), the test failed in 6 of 21 runs, each time with
the 20,480 bytes of CI. The result depends on which node maintains the object's group.

## Fix

From cluster version 5, a storage node reports itself as partitioned if it has not reached another live storage node for two down
timeouts. The next node of each group then maintains it. If all are partitioned, the first keeps the group. On real processes, the
rebuild finished in 17 s.

Rejected without a build: relaying calls through a third node, which each kind of work would need separately.

## Test

`TestGatewayWithoutWritableGroupDoesNotStopCollection`, `TestRepairContinuesWhileALinkBetweenSitesIsDown`.

## Cost

While a link between two sites is down, the nodes of the third maintain all groups.
