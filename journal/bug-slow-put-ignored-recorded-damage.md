# A slow PUT was acknowledged despite recorded damage

## Found

By a model that tested the storage tier.

## Symptom

Two shard files of a slow upload's sealed extent were lost, and a scrub recorded that. The PUT still got 200, and a site plus a drive then made it unreadable.

## Cause

The commit read the extent's row only if the map showed a failed or replaced drive.

## Fix

It also reads the row if a stripe has waited 2 s in an extent that is no longer written. A slot that the writer skipped for another stripe is missing anyway, and counts only with a report of damage. The first fix ignored those reports, as a model's test showed.
The check after a failed or replaced drive counts that damage too. It did not at first, as a model read in the code.
If control does not answer, the commit proceeds, because uploads must continue without control, and the drives have acknowledged the stripe.

## Test

`TestPrepareCommitCountsDamageThatControlHasRecorded`, `TestPrepareCommitCountsRecordedDamageAfterARepair` and `TestPrepareCommitCountsDamageInASlotThatALaterStripeSkipped`

## Cost

One call to control for each such extent, and up to 1 s without control. The reports need cluster version 5.
A row does not name the damaged stripe. The PUT can therefore get 503 although its stripes are intact: if a reader has reported the skipped blocks, or another node has sealed the extent in an outage.
