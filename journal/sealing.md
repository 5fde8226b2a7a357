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
| Valid + unreachable ≥ `k` | Wait |
| Possible plus any one more slot fails the durability rule | Drop |
| Otherwise | Keep: it is lost, but later stripes may have been acknowledged |

A stripe is dropped if any of its blocks is, and otherwise waits if any does.

The first design had only the first two rows and "wait". Working through cases showed three defects in it:

- **Replaced slots never answer.** A tail stripe in 5 slots, with 2 others replaced, has 7 possible slots and waits forever.
  6+6 acknowledges at 11, so 7 plus one rolled-back drive proves that it was not acknowledged.
- **An empty extent could not be sealed during a site outage.** Nothing reveals its geometry, and the 4 dark slots are at
  least the `k` = 2 of a two-site geometry. The same proof applies: an acknowledged stripe would also be in a live site.
  Every dead writer leaves four such extents. That proof fails after the restore of a whole site ([fault-check.md](fault-check.md)),
  so these extents wait again, with a [provisional seal](#provisional-seals).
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
cost to data that is readable now.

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
The next section has the cause.

## Former drives

Long simulations sometimes logged a stripe as unrecoverable and still read every key back. I expected the race above, and so only
unacknowledged stripes. That was wrong. Seeds 50000 to 50899 at `52608be` logged it in one schedule, and a temporary variant with more
faults (`rebuild_delay` of 4 s, data loss, four more partitions and four more node stops in every schedule) in 2 of 95.

| Seed | Replaced while absent | Then lost | Effect |
| --- | --- | --- | --- |
| 50306 | Slots 4 and 7 | A site, and a drive that was rolled back | GETs of an acknowledged object answered 500, and succeeded 9 s after the report |
| 60000, variant | Slots 3 and 6 | A site; the writer had skipped a slot | The same, for 19 s |
| 60902, variant | Two slots in each of several groups | A site | Records that the index referred to were reported as unrecoverable |

All three have one cause, and so does seed 601. A drive that is replaced while it is merely absent keeps its shards, but only its own
sweep, every 20 s, knew that. Until the sweep copied them, readers, repair and the sealer saw an empty new drive, and concluded that the
stripe was lost. No object was lost in these runs, because the former drive keeps a file while its slot is marked missing.

The sealer could turn that conclusion into a loss. If one site of an acknowledged two-site stripe is destroyed, and its slots in the
other were replaced, no current drive has its header, and the seal ended before it. That is within P1. No schedule reached it; it was found by
reading, and `TestRecoverySealWaitsForFormerDrivesThatHoldTheOnlyHeaders` builds the state.

| Option | Verdict |
| --- | --- |
| Record the seal only if the row's revision is unchanged | It closes the last call of the window, but not a replacement just after the seal, and none of the three seeds. |
| Drop a decodable stripe that is proved unacknowledged | The proof allows for one rollback. A site whose shard files were deleted also answers "absent". |
| Replace no slot of a group with open or degraded extents | An absent drive would block the repair of its own slot. |
| Sweep sooner | It shortens the interval, and leaves the seal's decision to timing. |
| List former drives in the extent row | Control's state machine would write them, so replicas of different releases would diverge. |
| **List them in the group** | The leader plans the list like any other change of the map. A group without it behaves as before. |

A group lists a former drive until no extent lacks its slot, or the drive is removed. A read of all slots adds the former drives' blocks if fewer
than `k` slots are complete, so other reads never wait for them. A former drive that does not answer, and has not failed, counts as
unreachable: the read gets 503, and repair does not mark the extent. A seal without a header waits for those drives, and for the sweep of
those that have the block. The price is that such an extent waits for a dead node until the operator removes it.

The order of a seal and a replacement then no longer matters while the former drive exists. The sealer's second read of the row remains for
drives that fail during the survey.

| Runs that logged an unrecoverable stripe | Before | After |
| --- | --- | --- |
| Seed 50306, 8 runs | 2 | 0 |
| Seeds 60000 and 60902 of the variant, 8 runs each | 13 | 0 |
| Other seeds of the variant | 2 of 95 | 1 of 554 |

### The case that remains

In that one schedule, seed 84600, a site and one more drive were destroyed while two stripes were in flight. One had reached 8 surviving drives of a
site and needed 9. With the destroyed drive and one rollback, 10 slots of that site may have held it, which satisfies the durability rule. The
drives therefore cannot show that it was unacknowledged, and the seal keeps it. Repair then marks the extent, and the scrubber logs it. No GET
failed as corrupt, and the collector found no reference to a lost record and deleted the extents.

Seeds 200122, 201170, 202656 and 203568 logged the same at `99dc196`. I ran them 24 times in all, with a log line for each stripe that a gateway or a
writer of recovery points sent or acknowledged. All runs passed, and 9 reported 10 extents, 6 of them recovery extents. Recovery had sealed every one. In 9, the first lost
block came after the writer's last acknowledgment. Neither writer had sent the tenth, which leaves an abandoned output of the repacker, to which no row refers.
So no acknowledged stripe was involved.

Only the dead writer and the index know whether such a stripe was acknowledged. Ending the seal before it would save no bytes, and would hide
a real loss when the faults exceed P1. So the report stays, and `tristore admin damaged` tells the two cases apart.

The final read-back did not prove that for other runs, because the workload may overwrite the keys first. The simulation now searches the index at
each report, and fails if a row refers to the stripe or to a later one. Deleting nine shard files of an object made it fail as it should.
Seed 500015 showed a second source of such reports: five recovery extents were deleted with a `quarantine_period` of zero, apparently in the 2 s
that a recovery of control then lost. No index row refers to a recovery extent, so the search proves nothing about those.

### The other stripes of such an extent

Seed 1907 left such an extent degraded for over 2 minutes, in 9 of 22 runs. Every rebuild failed on the lost stripe, so the first guess was that the other stripes were never
repaired. They were, but two delays added up:

| Delay | Now |
| --- | --- |
| A rebuild writes the decodable units of one slot, and counted as a failure. The retry delay doubled to 2 minutes, so the 12 slots of a site at 18+18 needed 10 minutes. | The delay begins only when every missing slot has the decodable stripes. |
| The search of the index, which ends the extent, was followed by a pause of four times its duration. With 130 ranges and 70 ms between sites it took about 25 s, and an extent that was marked just after its start waited for all of that. At 25 billion keys, the pause is 80 hours. | The pause grows with the number of searches for the same extent. The first search and one retry have none, before the quarantine and after it. |

The seed then converged in 23 of 23 runs. Cutting the seal before the lost stripe needs the same search as its proof, so it would gain nothing.

## Provisional seals

Waiting for a site or for former drives protects stripes after a site's restore. Simulated long outages, on 6+6, showed its price:

| Effect of a waiting seal | How I knew |
| --- | --- |
| A destroyed drive's shard of a two-site extent was not rebuilt. Three such drives, however far apart, would have left its objects only in the dark site. | The stripe was still absent after 2 minutes. |
| A recovery during a site outage skipped 49 extents, and omitted the upload in one of them from its list. The recovered rows were complete. | A test |
| Two dead nodes of one site hold empty extents open, and health said only `NODE_DOWN`. | A test |
| Slots stay marked as rebuilding, and moves stall. At most a quarter of the groups move at once, so PUTs keep the others. | Reading |
| Every replaced slot lowers the margin that health and the guards assume, even for an empty extent. `site-lost`, which ends the wait, is then refused. | Reading |
| The sealer verifies all blocks about every 6 s, and so does each former drive every 20 s, at the two highest repair classes. | Reading |

| Option | Verdict |
| --- | --- |
| The sealer completes the stripes itself, and records nothing | It reads every slot for each unit, outside the order by margin. Control still sees replaced slots, so moves, health and guards stay wrong. |
| Clear the missing bit of an open extent after a rebuild | The new drive's "absent" would count as proof, and the former drive would be forgotten. That undoes the wait. |
| Seal it, and allow the seal to grow | Every trim, deletion and audit would need an exception, and one that is forgotten loses data. |
| **Keep it open, and record the known stripes** | Code that ignores the new fields treats the extent as open. Repair, moves and health opt in through `IsSealedData`. |

The missing bits of an open extent meant both "needs repair" and "its absence proves nothing". A provisional seal moves the second meaning to the *untrusted*
slots, which nothing clears. The final seal surveys every block and uses only those, so it never depends on the provisional one. On a million random
surveys of widths 12 to 36, the old and the new walk gave the same 494,951 seals and waited in the same other cases. Of those, 97% got a provisional seal.

The provisional seal ends before the first undecodable stripe whose possible holders fail the durability rule. It makes no allowance for a rollback:
with one, a stripe in flight at the loss of a site and a drive would raise `DATA_UNREADABLE` for the whole outage. An undecodable stripe that may
be durable is included, so that health reports it and `site-lost` is refused. If such a stripe has no header, or the fence is incomplete, no provisional seal is recorded.

Three drafts were wrong:

- The seal lists the awaited slots as missing. The guards then took an undecodable extent for lost, and would have approved the removal of the site that holds it.
- The final seal inherited those slots. It now has only its own, and the untrusted ones.
- A rebuild ended with a trim to the length that it had seen, which could cut the blocks that a former drive had copied meanwhile.

| With a site down, in virtual time | Before | After |
| --- | --- | --- |
| From a drive's loss until the stripe is on its replacement | Over 2 minutes | 1 to 7 s |
| Extents that the list of unindexed uploads skips | 49 | 0 |
| Blocks of known stripes that a retry reads | All | None |
| Interval of the retries | 6 s | 4 s, doubling to 1 minute |
| From the site's return, after an hour, until all are sealed | Not measured | 3 s |

A retry still surveys all blocks if only a stripe inside the provisional seal waits. Health is then critical.

The retry stored the states of the later blocks from index 0, and read them by block number. That went unnoticed because any new seal rests on a full survey, and most retries find no block at all.
In seed 1337, a drive lacked the block after the provisional seal and held the next. Every retry tried to read a header there and failed, so the extent stayed open.

`findSeal` and the search for a header each added failed and former drives to the evidence. One step now does so wherever the seal could end. Adding them
for every undecodable block would be simpler, but costs a call to the former drives per block, and a shard has up to 44,000.

## Evidence

- `TestLongOutage*` in `test/simulation` destroy three of an extent's four reachable drives during an outage, which ends with the site's return or its declared loss.
  They also cover two nodes that never return, and a recovery. `-outage-duration 1h` lengthens the first three, which pass with it.
- With provisional seals, 154 new schedules pass (seeds from 500000, 501000 and 502000). So do 113 of a temporary variant with a `rebuild_delay` of 4 s, and a drain,
  two site stops, two partitions and three node stops in each. Its seed 600114 reported an unrecoverable extent to which no key referred, probably one whose deletion a recovery had lost.
- `TestAcknowledgedBlockIsNeverDroppedDespiteOneRollback` enumerates, for widths 9 and 12 and all their geometries, every
  acknowledged slot set, every rolled-back slot and every valid subset, with every count of unreachable and lost slots.
- `TestAcknowledgedRecordsSurviveRandomFaultsAndSeals` runs a writer against concurrent recovery seals, partitions, power
  losses and a slot change, and then finds every acknowledged record inside a seal.
- `TestRecoverySealDecisions` has one case for each row above.

## The procedure in 0.4.0

Sealing records an extent's final length in control. Garbage collection needs that length. The writer seals
its extent at 1 GiB, after 10 minutes, or after a failed write.

If the writer has crashed or is cut off, a storage node seals the extent. It must keep every stripe that the writer may have
acknowledged, and can learn that only from the drives:

1. It **fences** the extent on so many drives that no further stripe can satisfy the durability rule, even if the writer still runs.
2. It asks the drives which blocks they hold. Only the answer "absent" from a fenced drive shows that a slot never synced a block.
   Every other slot, including an unreachable, replaced or corrupt one, is a *possible holder*.
3. It ends the extent before the first stripe that is proved unacknowledged. Writers acknowledge in order, so no later one was acknowledged.

The first row that matches a block decides:

| Evidence | The block's stripe |
| --- | --- |
| The drives that hold the block can decode it. | Is kept |
| The possible holders could not decode it. | Is unacknowledged |
| Unreachable drives, former ones included, could make it decodable. | Waits for those drives |
| The possible holders do not satisfy the durability rule, even with one more slot for a drive that was rolled back. | Is unacknowledged |
| None of these | Is lost, and is kept because later stripes may have been acknowledged |

If no answering drive has a stripe's header, the seal also waits for failed drives that were not replaced, and for former drives that have
the stripe or are unreachable. If there are none, the stripe is lost, and the seal continues at the next header.

One site can decode a two-site stripe, and with 6+6 two drives can. A failed writer's empty and two-site extents therefore wait
until such drives return or are removed. Meanwhile the extent stays open, with a **provisional seal** of the stripes that are known:

| With a provisional seal | |
| --- | --- |
| Repair, scrubbing, moves, health and the guards | Treat those stripes as sealed. |
| Trimming, collection and repacking | Wait for the final seal. |
| A slot that is replaced, moved or damaged | Stays a possible holder after its rebuild. Its former drive keeps the file, so a drain of it waits. |
| Retries | Survey only the later blocks, once a minute and after a change of the group's drives or nodes. The final seal surveys all. |
