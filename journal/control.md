# Control: one Raft group for 1,000 nodes and 4 PB

## Problem

Control must tell every node about every change, notice dead nodes, and keep a row per extent, without being on the request path and without a storm when a third of the cluster leaves or returns.

## One generic map command

A command per operation (create bucket, drain, fail drive, and so on) would put every policy into the state machine, where it must be deterministic and can never change for old log entries. Instead there is one command that replaces entities, each by compare-and-swap on its version. Schedulers and the admin service are pure functions from a map to such a change, and the state machine checks only what safety needs: slots change only behind a fence, a slot stays in its site, bucket names are unique, the incarnation is constant. Compare-and-swap on the whole map's version is simpler still, but concurrent bucket creations and the schedulers would starve each other.

Retries are recognized by a request ID in a ring of 262,144 results. Without it a retried allocation leaks open extents that belong to a live writer, which nobody seals. An allocation whose caller gave up leaks in the same way, so an open extent also counts as abandoned once its epoch is collectable.

## Liveness is not replicated

Heartbeats and writer leases live in the leader's memory, on the monotonic clock; only the resulting `down` flags enter the log, one command per pass. A new or resumed leader counts silence from its own start. The costs: a leader change restarts `rebuild_delay`, and holds the collectable epoch for one lease.

The first version added a 3 s allowance for finding the new leader to the 5 s timeout. On a real cluster whose leader's site was killed, `status` still showed that site up after 9 s. The allowance is now a floor and not a summand: 6.8 s from the cut to the map, election included.

## The map spreads through peers

At 9,018 drives the map is 945 kB, so the leader would send about 950 MB when the cluster forms and 315 MB when a site restarts, on the link that carries the heartbeats. It now sends at most 8 MiB/s of updates above 8 kB, and refers other nodes to a peer that already has a newer map. At first only heartbeats used the budget; linearizable reads bypassed it, and every starting gateway makes one.

`go test ./internal/control -run AtScale -v -nodes-per-site 334` runs 1,002 real clients and 12 servers on the simulated network, 20 ms between sites, with drives that exist as reports only. Times are virtual, so they omit CPU and bandwidth; the run took 60 s and 6 GB. Voters' bytes include Raft.

| Phase | Time | Map versions | Sent by the nine voters | Sent by all nodes |
| --- | --- | --- | --- | --- |
| Formation, to 2,004 groups on every node | 5.1 s | 7 | 55 MB | 961 MB |
| Idle | 5 s | 0 | 0.59 MB | 2.8 MB |
| The leader's site is cut off | 6.8 s | 1 | 6.3 MB | 9.2 MB |
| 150 drives fail meanwhile; all their slots are reassigned | 7.8 s | 21 | 73 MB | 309 MB |
| The site restarts | 2.6 s | 1 | 27 MB | 339 MB |

No live node was marked down. The fences in this test answer at once, and the groups hold almost no rows; the next section has the cost of the rows.

## The extent table

Rows are in Pebble, with ranked secondary indexes per group, so that looking for work costs what it finds. The rank is a time or a percentage and the threshold comes from the settings, so changing a setting rewrites nothing. Each group also has a summary that counts extents by (state, geometry, missing slots). The weakest margin, the repair backlog and the completion of a move are computed from 2,000 summaries and never from the rows, and they survive restarts.

`go test ./internal/control/state -run xxx -bench FourPetabytes -benchtime 500x`: one replica, 4 million extents of 1 GB, on a heavily loaded 32-core machine, two runs.

| Operation | First run | Second run |
| --- | --- | --- |
| Tables on disk | not recorded | 206 MB |
| Load the state at a restart | 6.0 ms | 14.5 ms |
| Ask all five work filters of one group, finding nothing | 0.29 ms | 0.36 ms |
| Replace a slot of a group of 2,000 extents | 11.7 ms | 22.9 ms |
| Allocate, seal and judge one extent, without Raft | 16 µs | 43 µs |

The 1,200 slots of 150 drives therefore cost 14 to 27 s of apply time. They are committed in commands of about 10,000 rows, so an allocation waits behind one for 60 to 115 ms. A per-group "missing since" marker would make a replacement constant-time, but repair could no longer clear one row by compare-and-swap, and that time is small beside a rebuild of hours.

## Not replacing a slot

A machine that restarts with its drives unmounted reports them all as failed. If enough machines do so at once, prompt replacement would discard the only copies. A slot is kept while its drive's return could make an undecodable extent decodable. A long-silent node's drives are not marked failed at all; only their slots move, so the node is simply rebalanced when it returns.

## A re-created control group

An empty extent table makes every shard file an orphan. Each node records the cluster's incarnation before it uses its first map, and then refuses other maps and never helps to create a group. The first voter also asks every configured control node before it creates one, because an edited cluster file could otherwise select nine new, empty nodes as voters of a second cluster.

## Deleted buckets and revoked keys

An update lists the entities above a version, so it cannot say that one is gone, and tombstones stayed for ever. Their names counted toward the 32 MiB for buckets. The header now has a floor, which the leader raises when there are 200 tombstones, to keep 100. Every node drops those at or below it, and an update from an older version carries all buckets and keys. A list of dropped IDs would itself need dropping. An age limit would not bound a burst.

## 1,002 real processes

`test/scale`, on 22 cores. The simulated run above had no CPU cost, no writers and no repair, and showed none of these. With 450 processes, one run before and one after the first four changes; the second also had huge pages off and restarted the site over 4.5 s, so the return is not a clean comparison:

| | Before | After |
| --- | --- | --- |
| Start until every gateway serves | 22.8 s | 14.2 s |
| Idle data node; control leader, % of a core | 0.5; 58 | 0.3; 41 |
| Idle sockets of an index node, mean | 639 | 350 |
| PUTs that failed while the site returned | 40% | none |

| Defect | Change |
| --- | --- |
| Every maintainer made two linearizable reads every 2 s, and scanned all groups for each. | The leader surveys once a second, and a heartbeat's answer says whether to poll. Repair starts up to 2 s later. |
| A search for the leader probed all 39 control nodes, and each probe left a connection. | It asks only the voters for the first 5 s. |
| Until an outage is in the map, a group of nodes that a writer has never contacted looks healthy. A writer tried a new one twice a second: 15 groups in 7 s in the regression test. | The interval grows by 10 ms per node while the writer has any writable spare. |
| The huge-page advice allocated the heap in one piece. After a large cluster file was parsed, the runtime zeroed all of it: 10% of the CPU time of a start. | It allocates 4 MiB pieces. |
| A new leader is slow while 1,000 nodes connect, so it handed off to the next: 12 hand-offs in the first run of 1,002. | Arrivals excuse slowness for 5 s: 3 hand-offs in the second. |

What remains at the leader is heartbeats: a profile showed 70% of its time in system calls and the scheduler, and under 15% in control. A longer interval would slow failure detection, and relays would add a failure mode, so neither was built. The return of a site still saturates one machine. I attribute its new connections to recovery seals, inventories and writers that change groups, and did not separate them.
