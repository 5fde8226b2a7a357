# Working without a site

## Problem

Compressed outages of 30 days on 0.4.0 lost nothing, but stopped the work of operators. All 24 ranges of a hot prefix stayed in one of two cells.
Twelve added drives got no slot. Deleted objects stayed beyond twice `erasure_period`. `safe-to-stop` refused 28 of 28 machines at a margin of 5.
Each of these tested for "all members are up".

## Moves

`cluster.Outage` names the one absent site, and every such test now exempts that site. A site whose nodes were all removed counts as absent too:
after `site-lost` it is no longer dark, and an earlier version of this change, which looked at each cell's own nodes, had no rule for slots.

A range that moves keeps its three absent voters, because a learner needs a live store, so each configuration is 3/3/3. The replication code needed no change.
Slots balance inside the live sites, but not while a slot is rebuilt or a rebuild is blocked. The first version started such moves beside a blocked rebuild,
which an existing test caught. A rebuild into the absent site no longer counts as urgent: it would have paused moves for the whole outage.

## Rewrites

| Option for the output | Verdict |
| --- | --- |
| The writers' two-site code, for every input | An 84+60 extent would fall from 12 tolerated drive losses to 5, and would not fit. Rejected. |
| A three-site code without the absent shards | It is below the durability rule until the site returns. Rejected. |
| The writers' preferred two-site code, for two-site inputs | A Reed-Solomon 9+15 input survives a site and 3 drives, and a mirrored 10+14 output a site and 2. Rejected. |
| The input's own code, if that lacks the absent site | Chosen. It needs no comparison of codes. |

A second defect was hidden behind the first. A two-site extent has the reason REENCODE, and the collector did not measure an extent that awaited a rewrite.
Its erasure therefore relied on hints, which can be lost, and was reported as overdue even without garbage. It is now measured when its erasure is due.

## Guards

An open extent counted as the weakest stripe of any code. With a site down that is a three-site stripe with a margin of 1, so no stop was safe.
Sealing does not help by itself, because writers open new extents at once. The guard needs a proof that those cannot have used the absent site.

| Option | Verdict |
| --- | --- |
| Compare the allocation time with `down_since_ms` | Safety would depend on a clock. Rejected. |
| Ask the gateways for their geometries | It has no answer for a gateway that is dead or cut off. Rejected. |
| Let the control leader remember since when a node is down | Each election would make every stop unsafe again, and handing over the leader's vote causes one. Rejected. |
| Record in the map the first epoch that began with the node down | Chosen. |

A writer's map is at least as new as its extent, and it sends nothing to a node that is down in that map. An extent of that epoch or a later one thus has
no code that needs the site. Older extents end within `extent_max_age`, or `maintenance` fences their groups, a quarter at a time. The empty extents of the absent site's
gateways have provisional seals, which include every stripe that may have been acknowledged, so the stop guard ignores them. The removal guards do not.

`maintenance` assigns the target's position to a spare, as a drain would, and the ordinary guard approves once no leader lists the target.
A node that is still a member is no spare, and [neither is the target of another request](bug-maintenance-requests-exchanged-votes.md). `safe-to-stop` still refuses a voter: it changes nothing, and five voters would remain.
A configuration of 4/4/3 would avoid the copy, but changes the election rules, and was not built.

## Results

Each figure is from one run of real processes on four cores that other work shared, with the repair code of 0.4.0.

| Change, alone in its scenario | 0.4.0 | Now |
| --- | --- | --- |
| Ranges of a hot prefix in two cells | 24 and 0 | 12 and 12 |
| Twelve added drives | No slot within 90 s | Slots within 45 s |
| Deleted objects of the outage, with `erasure_period=60s` | Present after 120 s | Gone within 60 s |
| Machines of 28 that may stop, with 18+18 | None | All, by `maintenance`, in 0.1 to 5.4 s each |

`go run ./test/measure outage` combines them under load. Its defaults were run [later](#the-full-benchmark). These runs had `-day 10s` and `-memory-limit 256MiB`:

- A: `-ending replace -nodes-per-site 7 -drives-per-node 3 -repack-group-width 0 -preload 300MB -rate 30 -peak-rate 400 -range-write-limit 40 -failed-drives 2 -added-nodes-per-site 1`

| Target | A |
| --- | --- |
| Correct history, also without another site and a drive | 44,023 operations, no violation, no failed PUT |
| 99% of PUTs in time in every later minute | **Missed** in the two minutes of the rebuild: 92.6% and 97.5% |
| Approval within 60 s, with six live voters | 16 machines, at most 7 s, six voters |
| The busiest cell has at most 1.6 times the mean | 60% in one of two |
| Added machines reach half of the mean fill | 71% after 12 s |
| Erasure within 120 s | 93 s |
| Rebuild at 14 MB/s per machine, with 2.1 bytes read per byte | **Missed**: 3.5 MB/s for 249 MB, and 2.39 |
| Convergence within 210 s | 61 s |

The first runbook for transported machines ran `init` alone. It passed, but `init` keeps existing certificates, which name the old admin host. It now deletes them first.

Run B had the full topology: 3 x 14 machines with nine drives, 84+60 and four cells, with `-ending return -preload 200MB -rate 10 -peak-rate 200 -range-write-limit 20`.
Deleted objects left after 91 s, added machines reached half of the mean fill after 58 s, and `maintenance` approved all 32 machines within 14 s each, with six live voters.
The busiest cell **missed** its limit of 40% by less than a point, in a peak of only 10 s. No PUT failed in the 75 days of the outage, but the latency objective was **missed** on many.
The return saturated the four cores: 14 of 103 PUTs failed in its first 10 s, and 460 extents still awaited re-encoding after 190 s. The run was ended there, so **its history was not checked**.

Run C repeated B with the queue of rewrites and `-day 10s`, on 12 cores of a machine with a load average of 100 to 300. All 12,473 PUTs and 5,185 GETs succeeded. The busiest cell took 28% of the peak,
deleted objects left after 97 s, added machines reached half of the mean fill after 34 s, and `maintenance` approved 32 machines within 12 s each, with six live voters. Latency was **missed** in 11 of 18 minutes.

Convergence was **missed** too: five minutes after the return, 1,053 extents of 106 MB in all still awaited re-encoding, and the count did not fall. The goroutine profiles showed one of 46 nodes at work.
A batch was bounded only by bytes, so one node had leased the whole backlog, and scanned its inputs one at a time before it wrote anything. Control's leader also changed four times in that period.
With `extent_max_bytes=1MiB`, and that node paused until its lease expired, the count fell from 934 to 297 in 73 s. An urgent batch now has at most 32 inputs, which only `TestBacklogOfSmallExtentsIsSharedByTheNodes` has checked.
The run was ended after 20 minutes, so **its history was not checked** either. The scenario now also checks the history before the outage ends.

## The full benchmark

The program used to skip its read-backs when a step failed. It now continues, and `-output-dir` keeps the logs and the history. Runs D and E had its defaults and `-step-timeout 5m`:
42 and then 46 processes, 10 GB of preload, 30 days of 30 s at 200 PUT/s, and a peak day at 4,000. They had **12 cores instead of 32**, with data in memory, on a machine whose other cores had a load average of 100 to 300.

In run D, with `-ending return`, all three checks of the history passed: in the outage, after it, and without another site and a drive. The last had 1,011,627 operations and 403,178 keys. Three targets were missed.

- **Deleted objects stayed for 123 s.** [The cycle left no time for rewrites](erasure-period.md#the-rounds-of-collection-used-the-time-for-rewrites), and the peak day's were ahead in the queue.
- **It had not converged after 301 s.** Batches of 32 inputs worked: 2,438 two-site extents fell to 75 within 94 s. [Five nodes took the rest](rewrite-queue.md#the-end-of-a-backlog), until about 245 s.
  `ERASURE_OVERDUE` then remained. With a period of two minutes, all 400,000 objects are compared with the index every 87 s, and the finding listed extents to measure and to rewrite in many groups. I did not find its limit.
- **Four of the five minutes after the return were late:** 96.0%, 89.0%, 67.3% and 79.7% of the PUTs were in time. Every minute of the outage passed. About one core was idle in the first late minute, and two to four in the others.
  Ranges moved 65 to 131 times a minute, and I took goroutine profiles in the worst minute. The cause was not established.

Run E had `-ending replace` and both fixes. Its three checks passed too, the last with 948,066 operations and 379,376 keys. No small PUT or GET failed in the days of either run.
The seven scripts were not part of these runs. [The manual](../docs/site-outage.md#measured) has all of E's figures. In D, the busiest cell took 29%, added machines were half full after 28 s, and each approval took at most 6 s.

- **Erasure and convergence passed.** The last two-site extent was gone about 125 s after the new machines started, against 245 s after the return in D. `ERASURE_OVERDUE` cleared at 163 s.
- **The rebuild missed both targets.** It wrote 6 GB in 49 s, while under 2% of the 12 cores were idle and re-encoding ran beside it, so its rate is presumably that of the processors. I did not find the reads beyond 2.0 per byte.
- **Two minutes of the rebuild were late** on those saturated cores, **and two of the outage:** 98.7% and 96.9%. Those two passed in D, and three to five cores were idle. They coincide with a test suite on the other cores,
  but the first also has the erasure of the peak day in more concurrent batches. The runs cannot tell these causes apart.
- The peak day is in the first minute, which the latency target exempts. Its PUT p99 was 365 ms in D and 397 ms in E.

Run F repeated `-ending return` at `333fddce`, with both fixes, on the same 12 cores. It met ten of eleven targets: deleted objects stayed for 93 s, convergence took 107 s, and all three checks passed, the last with 923,131 operations.
One minute after the return had 98.76% of its PUTs in time. The machine was less busy than in D, so the gain is not only that of the fixes.
