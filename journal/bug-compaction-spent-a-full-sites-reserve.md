# Compaction spent the reserve of a full site

## Found

By a model that tested the storage tier on real processes.

## Symptom

One site filled, and PUTs continued in the two others. After half of those new objects were deleted, the full site lost its reserve. No compaction ran from then on, in any site.

## Cause

Compaction may use the reserve, because it frees more than it writes. It wrote every output to three sites, but an input that omits the full site frees nothing there.

## Fix

While the omitted site has a full drive, the output keeps the two-site code of its input, as it does during an outage. It is re-encoded once that site has space.

## Test

`TestCompactionAddsNoShardToAFullSite`

## Cost

Those objects are copied once more. A node of release 0.5.0 refuses such a batch, which then goes to another node.
