# A stalled search of the index delayed the end of quarantines

## Found

In simulation seed 982085, two quarantined extents with an undecodable stripe were not deleted within 2 minutes. Six repetitions passed, so the cause was inferred from the timing.

## Cause

A search for references to such extents is followed by a pause of four times its duration, which limits the load on the index. That duration included the time for which the
search had waited for a fault to end. The deletion needs a second search. After a stall of 40 s, an extent with a quarantine of 10 s was deleted after 163 s.

## First fix

Each page that a search has read adds at most 1 s to its duration; a page normally takes about 50 ms. Letting the end of a quarantine end the pause was rejected on paper, because
every undecodable extent would then cost a further scan at once, 20 hours at full scale.

## Second cause

Seed 8 then kept `REPAIR_PENDING` for 2 minutes without any stall. A metadata recovery had restored the rows of two extents whose files were deleted, and their repair never ended:
each scrub, every 15 s in that test, returned the salvaged slots to repair, which needed about 1 s for each. The first guess was that these updates of the row made its deletion fail, but
a deletion compares only the start of the quarantine. The log gave the cause instead. With about 150 ranges and round trips of 70 ms, the first search took 31 s, so
the pause lasted 124 s, and the second search would have ended 13 s after the test's timeout. Default seed 1 has the same ranges and round trips, and lacks only such an extent.

| Option | Result |
| --- | --- |
| Count 100 ms for a page | Rejected on paper: the failure returns at twice as many ranges. |
| Keep the salvaged slots of a quarantined extent through a scrub | Rejected on paper: it ends the finding, but the files stay as long, and further damage is not repaired. |
| The end of a quarantine ends the pause, once for each extent | Chosen. With a search of 15 s over 16 ranges, the deletion had followed the start of the quarantine after 82 s, and now takes less than 45 s. |

The first objection to it was too strong. The deletion needs that scan anyway, and the extents of one search end their quarantines together, so the scans at most double.

## Test

`TestStalledSearchDoesNotDelayTheEndOfAQuarantine`, `TestStalledSearchDoesNotDelayTheCollectionOfNewGarbage` and `TestSearchOfManyRangesDoesNotDelayTheEndOfAQuarantine`.
They show these mechanisms; which one failed seed 982085 is unknown.
