# Health from evidence

## Problem

Health and the guards counted a voter if its node sent heartbeats, and listed the ranges that some store
knew. Tests in `test/correctness` show the consequences:

- While refills were slow, `safe-to-stop` approved replacing index drives until four replicas were left.
- With all nine stores of a cell emptied, no store knew its ranges, so nothing was reported: health was `ok`.
- `remove` looked only at the current drives of sealed extents, not at quorums or former drives.

## Options

| Option | Outcome |
| --- | --- |
| Add follower states to the list of ranges | Not built. That list has a row per replica: 90,000 per cell of 10,000 ranges, for every status. |
| Put the states in control's heartbeats | Not built. The evidence would be a second old, and absent when control is down. |
| Send each follower's readiness to its leader | Not built. It changes the Raft messages, and an idle follower would have to wake its leader. |
| Ask every store, and join the leaders' and the followers' reports | Chosen. No replica wakes. |

Leaders aggregate by replica set. The coverage of the key space does not aggregate by merging spans, because
adjacent ranges have different leaders. Each range therefore contributes `hash(start) - hash(end)`, and the
sum over a complete tiling is a constant. Only if the sum is wrong or a replica is not ready does a second
round list ranges; later rounds ask only for the keys still in doubt. Four repetitions within 1.75 s keep
a split or an election from appearing as an outage.

`go test ./internal/replication -run '^$' -bench BenchmarkReport`, for the nine stores of a cell with
10,000 idle ranges, three runs on a 32-core AMD EPYC with a load average of 20:

| Round | Bytes, all nine stores | Time, all nine stores in sequence |
| --- | --- | --- |
| Totals | 1,449 | 37 to 42 ms |
| Every range | 271,442 | 38 to 42 ms |

The digest saves bytes, not time: a store spends about 4 ms either way, to visit its 10,000 replicas.
The control leader asks every 5 s, which is 0.1% of a core on each store. A survey of 1,000 nodes was not measured.

## Guards

- **Open extents.** Control knows neither their geometry nor their skipped slots. The guards take the
  worst stripe that the durability rule admits; a test compares this with an exhaustive search at width 12.
  The status keeps the fully written figure, since it would otherwise always show the worst case.
- **Former drives** may lack a shard, so they never count in favor of an approval, and always against their
  own removal. In the status they raise a negative margin to zero.
- **Offline hardware** that is not a target used to count for a removal. It may be dead too, so it no longer does.
- **Concurrent approvals.** The package comment claimed that a change was checked against the map version
  that it came from, but control compares only the changed entities. Without the header in each guarded
  change, concurrent requests put more than one site into maintenance.
- **Delay of the map.** A stopped storage node is up in the map for 5 s, so a guard pings every node.

## Wrong guesses

**The ping covered nodes, but not their drives, and that lost data.** An emptied drive stays active in the map until its node's
next directory check and heartbeat. In simulation seed 12366, `safe-to-stop` approved ten drives in turn within 0.65 s, the
operator emptied each, and one group lost six slots. A scripted test got approvals for 12 of 12 drives. A node now examines
its directories before it answers the ping, and only the drives that it names count. Sending its current reports would not suffice:
an idle drive's report is up to 2 s old.

Hiding `VOTER_DOWN` for nodes in maintenance failed an existing test, rightly: the voters are absent.
The finding stays, and only its alert is suppressed.

The first version counted a node that was shutting down, since its stores still answered. The simulation's
health oracle rejected that in 2 of 80 schedules. Such a node is about to vanish, so it is now no voter and fails the ping.
