# Scrubbing competed with urgent rebuilds

## Found

A model that profiled a site outage on a full-size cluster.

## Symptom

The repair backlog grew from 27 to 39 GB, while the scrubber read 1,120 MB/s and urgent rebuilds 680 MB/s.

## Cause

A drive's scheduler ranks only the operations at that drive. Nothing made scrubbing yield to rebuilds elsewhere.

## Fix

While any group rebuilds a slot during a site outage, a scrub that is merely due waits, for at most half a period. Requested scrubs do not wait. The
full-size run was not repeated, so it is unknown whether the backlog now shrinks. At first every rebuild delayed scrubs, so that one
failed drive made the whole cluster exceed `scrub_period`.

A rebuild during a site outage also cancels the running moves that only balance drives. Control starts no move until the outage ends.

## Test

`TestRebuildDuringOutageDelaysVerificationByHalfPeriod`, `TestRebuildWithoutOutageDoesNotDelayVerification` and `TestRebuildDuringOutageCancelsOnlyBalancingMoves`.

## Cost

During an outage with rebuilds, extents without shards in the absent site wait as long as those with them. A cancelled move loses its copies.
