# One undecodable stripe delayed the repair of its extent's other stripes

## Found

By the extended simulation of the [unreleased tree](unapplied-work.md), in seed 1907. Its two tests failed on this tree too.

## Symptom

A site and a drive are destroyed while a stripe is in flight, and the seal keeps that stripe. The acknowledged objects of
the same extent then lacked their redundancy for many minutes, although their stripes were decodable.

## Cause

Two delays added up.

- A rebuild writes the decodable units of one slot, and counted as a failure. The retry delay doubled to 2 minutes for each further slot.
- The search of the index, after which the collector moves the readable records, was followed by a pause of four times its duration.
  An extent that was marked just after its start waited for all of that: 100 hours at 25 billion keys, with health critical.

## Fix

A slot that has the decodable stripes is [salvaged](bug-lost-stripe-ended-repair-of-quarantined-extent.md), which is no failure and causes no delay. An extent that no search has covered ends the pause.

## Test

`TestLostStripeDoesNotDelayRebuildsOfFurtherSlots`, `TestNewUnrecoverableExtentIsSearchedWithoutPause`.
On real processes, 3 of 5 emptied slots had the decodable stripe after 120 s before the fix, and all after 7 s with it. The pause was tested in virtual time only.

## Cost

While new undecodable extents keep appearing, the searches have no pause. During a pause, one node lists the marked extents once per `collection_interval`.
