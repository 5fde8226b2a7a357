# A backfill recorded a file with a gap as complete

This corrects the backfills of [relayed-triples.md](relayed-triples.md) and the minimum rates of [background-rates.md](background-rates.md). Neither was released.

## The gap

A backfill trusts the prefix that a skipped drive has acknowledged. If the file was rolled back, the first write noticed it, wrote the tail beyond the gap, and failed the task. Only a task
with a failure count of zero trusted the prefix. That count is in the maintainer's memory, and the success of another slot of the extent resets it. The next task then found the tail
valid, wrote nothing and recorded the slot. The file had its full length and its last block, so the inventory saw nothing either. Only the next scrub or a read would.

On real processes with 12+12 on four machines per site, a machine was killed, skipped by three PUTs, and restarted with an older copy of its drives. In both runs, one of its two files lacked
190 of 304 blocks while the status showed the full margin and no backlog. With its own drives it had no gap. No object was lost: the extent had one shard fewer than reported.

| Option | Outcome |
| --- | --- |
| Keep the failure count for each slot | A restart or a change of the maintainer still loses it. |
| Send a damage hint | Hints may be lost. |
| Verify the last block of the prefix before each task | Not enough. A pass over the whole file can restore that block, and fail on an earlier stripe that is undecodable for the moment. |
| **Verify it, and remove the prefix from the row before any write** | Chosen. The result is recorded only if the row still has the prefix that the task trusted. |

It costs one round trip and one block per backfill. A failed attempt, which is usual on the slow machines that writers skip, no longer causes a verification of the whole file.

## Which slot is first

An extent has one task at a time, and chose among its missing slots by its ID. With a skipped tail and two replaced drives, two of three extents began with a whole shard. The task now takes the slot with the fewest
source blocks, which includes the former preference for a whole triple. This was not measured at full size.

## Minimum rates

Both figures are from virtual time, with the rate of a site at its minimum. Starved processors or a longer round trip hold it there for up to 10 minutes.

| Problem | Change | Before | After |
| --- | --- | --- | --- |
| Only the first waiting transfer of a site set the minimum. Overdue transfers of repacking or moves precede a rebuild, at 128 KiB/s. | They inherit the highest minimum of those that wait. | 121 s behind 16 MiB at a minimum of 4 MiB/s | under 7 s |
| The deadline gives a small backlog only 512 KiB/s, also at margin 0. | 4 MiB/s at margin 0. | 47 s for 20 MB | under 12 s |

Margin 1 keeps the low minimum, because in 6+6 that is every extent of a drive that fails during an outage. A shorter memory of the base round trip was not tried: it would also take the clients' standing queue for
the round trip.

## A GET of a skipped unit

Such a GET reported its slot as damaged if the unit was still absent after 2 s. The report names no block, so it removed the prefix, and the backfill verified the whole file:
in the test, 984 blocks that it did not need.

| Option | Outcome |
| --- | --- |
| A block number in the report | Not built. It changes a command of control, and a report that arrives after the backfill would still mark the slot. |
| **The reader reads the row before it reports** | Chosen. It omits the report if the block lies beyond the prefix, and checks the block again after the row, in case the backfill has just ended. |

An open extent does not show which slots were skipped, so the reader waits up to 7 s for its seal. Real damage to an open extent is reported that much later, unless the writer's next append finds it.
Without an answer of control, the reader reports as before.
