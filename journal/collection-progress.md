# Collection and erasure under partial faults

## Decision

- A spare extent is discarded two epochs after its replacement was due.
- Each reason for repacking has its own candidates, output limit and failures.
- `maintenance.TimeGuard` limits the time at which quarantines and expiries are judged.
- A file sweep proves an erasure only for the group assignment that it saw, and control stores a completed erasure.

The figures are from virtual-time tests. Rejected options were not built, unless stated.

## Spare extents

An idle gateway that reached control but no writable group kept its spares, whose epochs stopped all collection.
Discarding old spares whenever no group is writable was tried and fixes that case, but would also lose them in a brief
partition while control is down. Epochs advance only while control is up, so an age in epochs covers every cause.
Removing the immediate discard in a full cluster failed `TestSparesDoNotHoldTheCollectorBackInFullCluster`, so it stays.

## Repacking

One query returned 4,096 rows in ID order, so paused packing hid compaction. Refused packing also shrank the shared
output limit, and compaction wrote extents of 2 to 3 MB. The repacker now reads all due rows and keeps 4,096 per
reason. A filter in control would read less during a long pause, but needs a gated field; that cost is not measured.

## Quarantines

One reading that was two hours ahead ended a quarantine of one hour. Using the previous round's reading, as expiry does,
would delay each deletion by an interval and raise the shortest erasure period. Quarantines accept that reading plus two
intervals, so a wrong reading shortens one by at most that. The start of a quarantine is still one reading.

Recovery extents lacked the shortest quarantine of 10 s, so a recovery point could list a deleted one as sealed.

## Erasure

A file belongs to the sweep of its group or to that of its node, and a move transfers it between them, in both
directions. Two clean reports from different times then missed it. Deleting on the move's destination fixes one
direction; the map version in each report covers both.

Reports are only in memory, so a restart voided a completed erasure. Storing them would not cover offline drives or new
maintainers. The control node that first answers "complete" stores the proved time in the map before it answers.

## A maintainer in a partial partition

`TestGatewayWithoutWritableGroupDoesNotStopCollection` failed in 27 of 64 runs: whenever the object's group had a
maintainer on either side of the partition. That node deleted the row, and could neither delete nor list the files on the
nodes that it did not reach. Scrubs of its groups stayed pending for the same reason.

| Option | Verdict |
| --- | --- |
| Relay deletions through a third node | Covers one of the maintainer's calls. Scrubs, seals and sweeps would each need a relay. |
| Each node sweeps its own drives | 36 times the reads from control. |
| A node that cannot reach a live storage node for two down timeouts says so in its heartbeat, and yields its groups | Chosen: all jobs continue on a node that reaches everything. 30 of 30 runs pass. |

The flag does not oscillate, because the transport keeps redialing a peer that is asked about. If every candidate is
partitioned, the first keeps the group, and the check of overdue work reports what it cannot finish.
