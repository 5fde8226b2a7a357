# The rate of background work on links between sites

**Decision.** Each node has a rate for background transfers with each site, in each direction. It follows the queue delay of small probes on the
clients' lane. `rebuild_deadline` gives rebuilds a minimum. This replaces the pacer of [repair-pacing.md](repair-pacing.md).

## Problem

The pacer guessed one node's link. It measured no read of a site rebuild, which stayed at 2.5 MB/s per machine on idle links. It also guaranteed each node
7 MB/s for re-encoding, so 12 nodes overloaded links of 100 Mbit/s between sites, and 5 to 25% of the PUTs failed.

The windows of the [link scheduler](link-scheduler.md) end the first defect. They always admit one transfer, though, and 300 nodes with 1 MiB each are 170 ms of a 14 Gbit/s link.

## Options

- **Pauses from a transfer's own latency** were not built. That latency depends on the size, so one short tail makes every window of 1 MiB look late.
- **A configured bandwidth** cannot know what clients leave.
- **Probes** see what a client sees, also where routers prioritize by DSCP. They cost at most 25 empty calls per second, site and direction while transfers wait.

`TestNodesTogetherTakeOnlySpareCapacityOfSiteLink` models one FIFO link with 20 ms of round trip, half used by clients. Cells are the background's share of the
other half, and the clients' p99 in ms. Single runs, cumulative. From the third row on, a node's first probe includes a handshake, and the runs are twice as long.

| Change | 8 nodes, 40 MB/s | 100 nodes, 125 MB/s | 300 nodes, 1,750 MB/s |
| --- | --- | --- | --- |
| Multiply the rate by 0.7 to 1.15 for each probe | 0.99; 83 | 0.83; 3,414 | 1.00; 266 |
| Smaller steps at low rates, and random pauses | 0.98; 419 | 0.83; 3,429 | 1.00; 360 |
| All nodes pause together for 200 ms in 10 s; large steps in an overload | 0.99; 91 | 0.73; 795 | 0.99; 64 |
| A debt of bytes in place of a start time | 0.84; 101 | 0.72; 988 | 0.98; 56 |
| **The current delay also divides the rate**, by e at 3 times the target | 0.75; 109 | 0.88; 96 | 0.99; 53 |
| The same at 6 times | 0.86; 100 | 0.88; 103 | 0.99; 93 |

The product uses 4 times.

- I blamed the gain for the first rows. The cause was the base round trip: nodes that start together measure their own queue as part of it. The common pause
  empties the queue. It uses the wall clock, and clocks that differ only lose that effect.
- I then blamed bursts after a change of the rate. But the queue integrates the rate, and the rate integrated the queue, which oscillates at any gain. The last rule is the proportional term.

## Real processes

Single runs on four busy cores. With TCP through drop-tail queues of 100 Mbit/s, all 1,782 PUTs from 10 to 50 s after a site's return succeeded, with the p99 of the
outage (504 ms), while background work received 16 MB/s. Beside 5 PUT/s on unlimited links, each live machine read 54 MB/s for a site's rebuild, against 2.5.
Neither was repeated with the windows alone.

## A longer round trip

The base round trip is the lowest of up to 10 minutes. After a change of the route from 20 to 70 ms, every probe looked late, and the rate stayed at its minimum for that long.
A shorter memory would also take a standing queue for the round trip. A node now raises its base after 20 s at the minimum rate, if the probes' mean is within 5 ms of their lowest and the
increase is at most 100 ms. In a model of the probes, the rate is back within a minute, and stays minimal behind a queue that varies by 40 ms or is 280 ms long.
A full queue of constant length below 100 ms is taken for a route, as it was after 10 minutes. Starved processors still hold the rate down while they last, which is intended. No real change of a route was measured.

## The deadline

A maintainer divides the largest backlog of a slot by `rebuild_deadline`, or by a sixteenth of it for a stripe that is close to unreadable. The destination adds the rates of its slots.
The remaining bytes would give a rate that falls with them and never ends. A restart of the maintainer begins the period again. [Rewrites](rewrite-queue.md) have deadlines of their own. Other background work has only a minimum of 128 KiB/s,
and no deadline: health reports it when it is overdue.
