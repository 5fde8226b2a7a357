# Work that all nodes start at once

## Problem

`test/scale` had not run since release 0.2.0. At `eaf4f5f`, 1,002 processes never formed a cluster, and 300 did not survive the return of a site.

I expected the new liveness pings, witnesses and change log to cost idle CPU. They do not: they stay within a cell, and an idle data node still takes 0.3% of a core.
The causes were three bursts. A temporary build logged the first method of every new connection, which identified each of them.

All figures are from single runs on a 32-core machine whose other cores had a load average of 50 to 240. A burst that costs each node 0.1 s of CPU time saturates
such a machine. On separate machines, only the first of the three concentrates on a few nodes.

## Searches for the control leader

Without a leader, every node probed all 39 control nodes again and again, with 100 ms between searches. Release 0.2.0 did that too, but it created the cluster as soon as the voters ran.
Creation now waits for [half of the storage nodes](cluster-identity.md). By then their probes starved the voters, and for two minutes the first voter logged that another had not answered.

A failed search is now followed by a pause of half the time without a leader, up to 2 ms per node and two fifths of `node_down_timeout`. While a voter answers, the other control nodes are left alone
for 100 ms per node.

| 59 of the 1,002 nodes, without the first voter | Data node, % of a core | All 59 |
| --- | --- | --- |
| Before | 2.1 | 191 |
| With the pause | 0.4 | 50 |

With the pause, all 1,002 nodes had a leader within 36 s. They still opened 34,000 connections for probes: a voter has no handler before the creation, and I had not counted its refusal as an answer.

## First sweeps

That run failed too. For its [erasure report](erasure-period.md), a maintainer swept each of its groups one collection interval after its start. That opened
68,000 connections, about one for each slot. A change of maintainers in an outage has the same effect.

A group's first sweep now has a fixed phase within one interval per 16 nodes, at most 30 intervals and a thousandth of `erasure_period`. An erasure request does not wait.

## Changes of group

Half of the samples during the return of a site were in opening and serving connections, a third in TLS handshakes alone. Of its 57,000 new connections, 26,000 were those of writers to the nodes of their spare extents.

- Until control records an outage, groups that a writer has never contacted look healthy.
- While a site returns node by node, some group is always healthier than the writer's own.

Release 0.2.0 fails in the same way on this busy machine, so this one was no regression. A writer now keeps its groups, and its two-site extent, while their nodes are failing or returning.

| 300 processes on 12 cores | 0.2.0 | Before, two runs | After |
| --- | --- | --- | --- |
| Site killed: PUT p99, ms | 1,040 | 1,360; 1,491 | 479 |
| Site restarted: PUT p99, ms | 13,763 | 15,860; 11,928 | 4,260 |
| Unsuccessful PUTs meanwhile | 259 | 475; 163 | 0 |
| Sockets of a data node afterwards | 615 | 673; 698 | 541 |
| Live nodes marked down | yes | yes; yes | no |

That version began the transition once its best spare lacked a site, and each writer still changed one group after the kill: the nodes of its second group had not been contacted since, and looked healthy.
It now takes the worst spare. That step has a test, but no measurement of its own.

Not tried: a cheaper key exchange, which would weaken the encryption; and sealing the empty extents of a restarted writer without fencing 36 drives each.

## Result

With all three changes, 1,002 processes [pass](scaling-0.3.0.md#1002-processes-on-one-machine). One further run formed its cluster in 61 s, and was then stopped for lack of memory.
Its logs show what remains: while all writers opened their first connections, stores handed off their leaderships seven times for slowness, and most nodes lost contact with the control leader.
