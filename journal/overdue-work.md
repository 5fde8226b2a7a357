# Overdue background work

## Problem

Health said `ok` while work had stopped: the expiry of uploads at 20,000 ranges, a provisional seal that never became final, and all collection behind one
partitioned gateway. Each cause was fixed, but nothing would have reported the next one. Scrubbing and erasure had findings; seals, repair, collection and rewrites had none.

## Decision

Two checks complement each other.

| Finding | Evidence | Notices |
| --- | --- | --- |
| `JOB_FAILING` | A job of a node has returned an error in every round for 5 minutes, or an expiry job in two rounds. | The cause, soon |
| `WORK_OVERDUE` | The control leader reads 50,000 rows of the extent table every 5 s, and compares the age of each state with a bound. | A job that hangs, never runs, or reports false success |

*Retries* is 30 times `collection_interval`, and at least 2 minutes.

| Work | The extent is | Bound | Default |
| --- | --- | --- | --- |
| seal | open, with all its drives online | 2 `extent_max_age` + 3 `epoch_interval` + `writer_lease` + retries | 52 minutes |
| repair | without a shard on an online drive | `rebuild_deadline` + retries | 7 days |
| collection | due for a measurement or its deletion | that of a seal + the fullest drive at 4 MiB/s | 52 minutes + 66 hours per TB |
| rewrite | due for packing, compaction or re-encoding, with all sites up | its [deadline](rewrite-queue.md) + retries | 7 days |

## Options

The first version was built on the tree `261b4f9`, which measured its scan: 0.97 ms for a group of 2,000 rows, or 1.9 s of CPU for a pass over 4 million in 400 s.

| Option | Result |
| --- | --- |
| The first entry of each work index | One seek per group, but it shares the jobs' omissions, and two indexes have no time. Not built. |
| A time in the row for each state | It survives a change of leader, but needs a new format, and would count the time for which a drive was absent. Not built. |
| Every waiting extent in the leader's memory (`261b4f9`) | The rebuild of a site would track all 4 million rows. |
| The first 64 extents of each group | Jobs work in the order of IDs, so those are the ones that finish in time. Not built. |
| A random 64 of each group | Chosen. The count in the finding is a lower bound. |
| A field of the map for when a setting last shortened each bound (`261b4f9`) | Replaced by a deadline in the leader's memory, which a shorter bound lowers only to that bound from now. |
| Repair bounded by the fullest drive at 4 MiB/s (`261b4f9`) | Repair now yields to clients down to the rate of `rebuild_deadline`, so that bound would report intended behavior. |

## Limits

- Ages start over when a control node restarts. They [no longer do](bug-overdue-ages-restart-with-the-leader.md) with each new leader.
  `REPAIR_PENDING`, `JOB_FAILING` and the alert for a repair that writes nothing remain.
- In a backlog of more than 64 extents in a group, a single stuck extent is tracked only once it enters the sample.
- The 4 MiB/s are a choice, half of the default scrub rate, and not a measurement.
