# A failed drive in a full site was never fully rebuilt

## Found

By a model that tested the storage tier on real processes.

## Symptom

One site filled, and PUTs continued in the two others. A drive of the full site was then replaced by an empty one of the same size. Some of its slots were never assigned to it, although their shards fitted.

## Cause

The placement model had one size for all slots of a group: the sum of its extents' shards. An extent that was written in two sites has no shard in the third, so each such PUT enlarged the slots of the full site in the model,
until no drive seemed to have space. Drains, rebalancing and a site that returns from a long outage used the same size.

## Fix

The model has the size of a slot for each site. The bytes that a move has yet to write, the preview of a drain and the backlog of moves also omit the extents without a shard in the slot.
A move still ends only when every extent has its record of the copy, so that test no longer uses the count of blocks.

## Test

`TestExtentsThatOmitASiteNeedNoSpaceThere`

## Cost

None. No format changes.
