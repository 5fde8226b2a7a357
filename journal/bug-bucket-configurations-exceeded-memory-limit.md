# Bucket configurations exceeded a small `memory_limit`

## Found

A model that tested the limits, on real processes.

## Symptom

With a `memory_limit` of 128 MiB, 500 CORS documents of 62 KB were accepted. All nine nodes then peaked at 146 to 192
MiB.

## Cause

Every node caches all buckets, and their limit of 32 MiB did not depend on the memory.

## Fix

A gateway refuses to enlarge the documents beyond 1/16 of the part of its `memory_limit` above 96 MiB. Changes that add
no bytes to them still succeed.

The first attempt allowed 1/16 of the whole limit. With those 8 MiB, the nodes still peaked at 118 to 133 MiB.

With 2 MiB, eight nodes peak at 82 to 91 MiB. The gateway that parses all 500 documents still peaked at 130 and 131 MiB
in two runs, about as with 8 MiB. The runtime's soft limit of 85% left only 19 MiB for the pages of the executable.
With 40 MiB for them, that gateway peaked at 111 MiB. A [soak](soak.md) then showed the same excess at 256 MiB, with 28 MiB of such pages, so the 85% now apply to the remainder.

## Test

`TestBucketConfigurationsAreLimitedByMemory` and `TestHeapLimitLeavesRoomForTheExecutable` fail without the fix.

## Cost

Small nodes collect garbage more often. Gateways with less than 608 MiB accept less than 32 MiB. Nodes do not report their limits, so a gateway with much memory
can still accept too much for a node with little.
