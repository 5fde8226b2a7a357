# Rebalancing oscillated on drives with few extents

## Found

By a model that filled 36 drives of 64 MiB under churn.

## Symptom

It counted 469 replacements among 288 slots in 6 minutes. In the model of the scheduler, 3212 of 3784 moves returned a slot to a drive that it had left.

## Cause

Rebalancing followed the current bytes of each slot, which a few writes and deletions change.

## Fix

The leader notes when a slot loses 2.5% of the mean drive's load within an hour. For the next hour, a move must also even out the nominal
sizes of the groups on two drives that differ by 7%. Writes and deletions do not change those sizes, and added drives still receive slots.

Three rules without that history failed in the model:

| A move must also even out | Moves | Returns |
| --- | --- | --- |
| The larger of each slot's bytes and its share of all bytes | 4,300 | 3,724 |
| The same, between drives that differ by 12% | 245 | 69 |
| The nominal sizes, by any amount | 98 | 11 |

The last would also never correct a lasting imbalance of bytes.

On 36 real drives of 64 MiB, under 210 s of overwrites, both versions moved about 300 MiB in the first 90 s. In the remaining 120 s the old one moved
267 MiB, and the new one 20 MiB, none of it in the last minute.

## Test

`TestChurnOnFullDrivesMovesNoSlotBack`, `TestChurnDoesNotPreventRebalancing`.

## Cost

After a large deletion, only the allocation of new extents evens out the bytes for an hour. A new leader starts without the history.
