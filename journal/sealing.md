# Sealing an extent

## Problem

An extent's length must be recorded before it can be repaired, scrubbed or collected. Its writer may be dead, or only
paused and about to acknowledge another stripe. The seal must keep every stripe that may have been acknowledged. It
should also finish while drives are down, because an open extent is not repaired, and that is when repair matters.

No benchmark decided these questions. The evidence is an enumeration and a fault test, described at the end.

## Acknowledge in order

Stripes are pipelined, so stripe 8 can be durable while stripe 7 is not.

| Option | Consequence |
| --- | --- |
| Acknowledge each stripe when it is durable | A sealed extent has holes. The row needs a list of them, and the chain of unit headers breaks at a stripe that no drive received. |
| One stripe in flight | The rate is one stripe per round trip: 4 MiB per 70 ms is 60 MB/s for a whole gateway. |
| **Pipeline, acknowledge in order** | A seal is one number. One stripe that provably was not acknowledged proves it for all later ones. |

The price is that a small record waits for the large ones before it, which `stripe-batching.md` removes with a second
extent. After a failure all unacknowledged stripes are written again elsewhere, including those that might still have
succeeded. That wastes at most one window and needs no further state.

## The writer's own seal needs no fence

The writer knows what it acknowledged and stops by itself. A unit that arrives after the seal is either beyond the sealed
length or has the bytes that repair would write. The writer waits up to 2 s for stragglers, and marks the slots that are
still unanswered as missing. If a recovery seal was recorded first, that one stands; it is at least as long.

Repair backfills only sealed extents. Sealing at once after every skipped unit would make a dead drive cost one extent per
stripe. So an extent with a missing slot is sealed when that drive is available again or a healthier group is, and not
within a second of its first stripe. Measured in virtual time: sealed within 3 s of the node's restart.

## Recovery seal

1. Refresh the map, **then** read the row. In the other order, a slot replaced in between shows a new, empty drive whose
   "absent" would be believed. In this order such a slot is marked missing in the row.
2. Fence the extent on every drive that answers. The geometry is not known yet, so the fenced slots must defeat the
   durability rule of all four geometries, with one fence lost to a rollback. For 6+6 that is three drives in each of two
   sites. A group that is active in a later generation has been fenced already.
3. The drives verify every block. Only one byte of state per block crosses the network.
4. Walk the unit headers from block 0, and judge each stripe.

Searching backward for the last header would be quicker, but object data can look like a header. The walk reads ahead
1 MiB through small stripes and two blocks at large ones, so a 1 GiB extent takes a few hundred reads of one slot.

### The rule for one block

A slot is *valid*, *unreachable*, *lost* (replaced, failed, or holding a corrupt block) or *absent*. *Possible* is everything
but absent.

| Condition, first match | Verdict |
| --- | --- |
| At least `k` valid | Keep |
| Fewer than `k` possible | Drop |
| Some valid, and valid + unreachable ≥ `k` | Wait |
| Possible plus any one more slot fails the durability rule | Drop |
| Valid + unreachable ≥ `k` | Wait |
| Otherwise | Keep: it is lost, but later stripes may have been acknowledged |

A stripe is dropped if any of its blocks is, and otherwise waits if any does.

The first design had only the first two rows and "wait". Working through cases showed three defects in it:

- **Replaced slots never answer.** A tail stripe in 5 slots, with 2 others replaced, has 7 possible slots and waits forever.
  6+6 acknowledges at 11, so 7 plus one rolled-back drive proves that it was not acknowledged.
- **An empty extent could not be sealed during a site outage.** Nothing reveals its geometry, and the 4 dark slots are at
  least the `k` = 2 of a two-site geometry. The same proof applies: an acknowledged stripe would also be in a live site.
  Every dead writer leaves four such extents.
- **Judging whole units drops acknowledged data.** One rotted bit in each of 7 units leaves 5 intact units, although every
  block is decodable. The rule therefore applies per block, and a corrupt block counts as possible, because rot cannot be
  told from a torn write.

The cluster simulation then found a fourth: an unwritten extent with 6 of 12 slots replaced was never sealed. A two-site stripe could
have been acknowledged on the replaced drives and one rolled-back one, so the verdict was "keep", but no header gave a length to
keep. Nothing was unreachable, so waiting could not help. Now the walk continues at the next header that any drive has, and
the extent ends there if there is none. That is the one case in which a seal ends without proof, so it counts failed drives
that still hold their slots as unreachable (`code-review.md`).

The durability proof could replace the third row too, and sealing would then never wait for a partly written tail. That was
rejected: there the stripe becomes readable when the site returns, so waiting protects against more than one rollback at no
cost to data that is readable now. The cost is that such an extent is not repaired until then.

### Stripes that are kept but were never acknowledged

The random fault test failed in about 1 run of 100: a sealed extent could not be scanned. Its tail was a two-site stripe that had reached
exactly `k` = 2 drives. The seal kept it, and one of the two was replaced before any repair. No acknowledged record was lost, but the
extent could never be collected or re-encoded, and would have been reported as unrecoverable. Dropping a decodable stripe on the
durability proof was rejected for the reason above. The sealer now writes the missing units of such stripes before it records the seal.

Real-process seed 601 produced such an extent in another way. A two-site stripe had reached three drives. The seal took
seconds, because other drives were just returning from a partition, and control replaced two of the three slots 1.3 s before it
ended. The logged seal counted all three, so the survey must have used the former drives. The scrubber then logged the stripe as
unrecoverable, which fails the test. No acknowledged object was affected, and the extent was collected. The sealer now reads the
row again before it records the seal, and starts over if a slot has changed; the second survey drops the stripe. That shrinks the
window to one call and does not close it: control can also plan a replacement while the extent is open and commit it after the seal.

## Evidence

- `TestAcknowledgedBlockIsNeverDroppedDespiteOneRollback` enumerates, for widths 9 and 12 and all their geometries, every
  acknowledged slot set, every rolled-back slot and every valid subset, with every count of unreachable and lost slots.
- `TestAcknowledgedRecordsSurviveRandomFaultsAndSeals` runs a writer against concurrent recovery seals, partitions, power
  losses and a slot change, and then finds every acknowledged record inside a seal.
- `TestRecoverySealDecisions` has one case for each row above.
