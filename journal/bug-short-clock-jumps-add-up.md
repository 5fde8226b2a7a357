# Short jumps of the clocks of successive control leaders added up

## Found

By a model that reviewed the journal.

## Symptom

The monotonic clocks of three successive leaders of control each jump by 1.5 s. The measured time is then 4.5 s ahead, and the margin of a retention is 2 s.

## Cause

A leader extrapolates the measured time on its monotonic clock. A jump of under 2 s is not detected, and the boot clocks of the nodes correct it only to within 0.5 s.
What remained became permanent in three ways: the leader's record, the clock history, and the nodes, which replaced their own value with the leader's at every heartbeat.
The first test covered only the record, because its nodes ignored the leader.

## Options

| Option | Verdict |
| --- | --- |
| A lower threshold of detection | Rejected on paper. Any threshold leaves a series below it. |
| Each leader subtracts the margin from the record | Rejected on paper. It leaves the nodes' copy, and every total outage would lose 2.5 s more. |
| The leader follows the nodes downward | Rejected on paper. Their values are lower bounds, so each slow heartbeat would lose time for good. |
| **The leader's extrapolation is never inherited** | Built. |

## Fix

- A node keeps its own value unless the leader is behind it, or more than 4 s ahead, as after a suspension of that node.
- A node that has just started gets the value of the other nodes. The first fix omitted that, so each rolling restart after a jump still added 0.5 s.
- The record holds what the nodes of two sites have reported, without extrapolation. The clock history, which also holds the present offset, counts less those 4 s.
- The time by which a deletion is judged leads that confirmed value by at most the margin, however often the leader's clock jumps.

## Cost

The confirmed value is up to a heartbeat old, so a crash of all nodes lost 2.1 s in `TestRetentionThatAnOutageExtendsIsRefusedWithItsRemainder`, which failed.
Control now commits its record every second, in place of every 2 s, which keeps the previous bound. After a metadata recovery, retentions end 4 s later. No format has changed.

## Test

`TestShortJumpsOfSuccessiveLeadersStayWithinTheRetentionMargin` runs 20 leaders with the nodes' real carrier, and with the jump at different points of the term.
Its first version gave each leader a new clock history, whose offset limited the nodes, and so passed with parts of the fix removed.

No fault moves the monotonic clock of a real process, but moving every boot clock back is the same relative change. On nine processes, after 14 jumps of 0.45 s with a change of the leader after each,
a retention ended 3.9 s before its date by the boot clocks, and with the fix 2.0 s after it (one run each).

## What remains

After a restart of all nodes, only the leader's clock runs until they have their first value, a few seconds later. A jump in that interval is inherited, less the outage and the age of the record, which are lost.
The uptime clocks of two sites that both jump within one heartbeat look like elapsed time.
