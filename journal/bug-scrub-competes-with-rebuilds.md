# Scrubbing competed with urgent rebuilds

## Found

A model that profiled a site outage on a full-size cluster.

## Symptom

The repair backlog grew from 27 to 39 GB, while the scrubber read 1,120 MB/s and urgent rebuilds 680 MB/s.

## Cause

A drive's scheduler ranks only the operations at that drive. Nothing made scrubbing yield to rebuilds elsewhere.

## Fix

While any group rebuilds a slot during a site outage, a scrub that is merely due waits. Requested scrubs do not wait. The
full-size run was not repeated, so it is unknown whether the backlog now shrinks.

Two versions broke the promise of `scrub_period`. At first every rebuild delayed scrubs. Then the wait could still last half a period
beyond it, like the older wait for offline drives. An extent is now due after 7/8 of the period, and waits only until 15/16: 21 hours by default.
If a drive is still offline then, the others are read, and the extent stays due for half a period, so that the drive is read when it returns.

A rebuild during a site outage also cancels the running moves that only balance drives. Control starts no such move until the outage ends.

A model that tested this fix found that a returned drive was not read while another one was offline. The scrubber now remembers which slots it has read
(`TestReturnedSlotIsVerifiedWhileAnotherIsOffline`).

## Test

`TestRebuildDuringOutageDelaysVerificationWithinThePeriod`, `TestOnlineSlotsAreVerifiedWithinThePeriodAndAnOfflineOneAtItsReturn`,
`TestRebuildWithoutOutageDoesNotDelayVerification` and `TestRebuildDuringOutageCancelsOnlyBalancingMoves`.

## Cost

Scrubbing reads 14% more. An extent with an offline drive is read twice. After the wait, only the drives' schedulers favor
the rebuilds. A cancelled move loses its copies.
