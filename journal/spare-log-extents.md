# The change log continues without control

## Problem

Only control allocates extents. While it had no quorum, a new leader of a range, or one whose write had failed, could not log, although PUTs were still acknowledged.
On nine real processes without control, release 0.4.0 lost all 479 PUTs of the 30 s between a change of leader and the loss of the index.

## Options

| Option | Result |
| --- | --- |
| One spare for each store with a replica, renewed like an open extent | [Withdrawn from 0.4.0](bug-health-hid-stalled-log-without-control.md). Its allocations followed the move of a range, it covered one failure, and a renewed spare could not take older changes. |
| Extent IDs that a writer chooses, with rows that are added later | It has no bound, and was rejected on paper. The sweep of stray files, the check for a restored control group and a recovery of control all rely on rows preceding files, and on one sequence of IDs. |
| Spares that expire with their epoch, like a gateway's | By calculation, three replacements for each store every 90 s to 5 minutes, each with four commands and a row that stays for the quarantine. |
| A list of the spares in each heartbeat | It needs no field in the row, but the guards read only the summaries of groups, and could not tell a spare from a written extent. |
| Three spares for each index store, with a flag in their rows | Chosen. |

## Design

A store allocates its spares when it opens, whether or not it has replicas, in a job of its own. It uses them only while its heartbeats fail, and seals a written one as soon as they succeed.

The first guess was that spares hold back the collectable epoch. They do not: only a gateway's extents enter the minimum epoch. The problem is the reverse, because repair seals every open extent whose epoch is collectable.
That test also finds an allocation whose response was lost, so an exempt spare needs other limits:

| It must not delay | Rule |
| --- | --- |
| An erasure, or the move of a slot | The writer replaces it within 2 s. Repair seals it too, in case the writer hangs or never learned its ID. |
| Anything else, if it has leaked | The writer replaces it at the age of one hour, and repair seals it at two. The first version ignored the periods of checkpoints and of erasure, and failed three tests of retention: with an `erasure_period` of 60 s, a spare's row lasted 63 s. Short periods now shorten that age. |
| A guard, or the replacement of a slot | It counts as empty. |
| The choice of groups for clients | It adds no load. |

Spares alone would not have sufficed. Every failed append retired its extent, so a failure of all writes for a few seconds consumed any number of them.
A writer without control now returns to a retired extent whose seal it has not requested. It first repeats the failed stripe with the same bytes, and completes that message,
because a reader would take the next message's first fragment for the missing one.

Without control the map shows no new failure, and the first stripe fixes an extent's geometry. A writer therefore reads from the drives of its candidates before it chooses one.
Otherwise, each spare in a group whose drives it had not tried yet could repeat the failure of a site. The test cluster is too small to show that case.

An erasure covers an extent by the time of its oldest change. A spare is dated up to 15 minutes before its allocation, so that it can take what the previous leader has left, but not before the last erasure request.

The hand-off has three ranks: with control, with an extent, and with neither. With two, a leader that alone lacked control would have kept its ranges until control had sealed all its spares.

## Results

Nine processes of `tristore dev` lost their control directories, then had one further fault, and took PUTs for 30 s. All index directories were then deleted. Each row is one run.

| Further fault | Release | Lost PUTs | Oldest lost PUT |
| --- | --- | --- | --- |
| Two changes of leader | 0.4.0 | 479 of 479 | 30.1 s |
| | 0.5.0 | 6 of 478 | 0.4 s |
| Site 2 is killed | 0.4.0 | 487 of 498 | 29.4 s |
| | 0.5.0 | 19 of 486 | 1.2 s |
| Site 1 is killed | 0.5.0 | 19 of 488 | 1.1 s |

The tests are in `test/correctness/undelete/log_without_control_test.go`.

## What remains

- The log of a range stops when all its voters have used their spares, or have restarted, in one outage of control.
- A hand-off takes 5 s after the write that failed, so the recovery point can then be older than 10 s. Health shows it.
- A written spare counts as empty for the guards until its seal: 2 s after control returns, or `writer_lease` if its writer has died. [That is fixed](bug-written-spare-counted-as-empty.md).
- Each index store causes about 320 commands a day in control, and 96 rows in quarantine, by calculation. It reads three rows every 15 s, to find the spares that were sealed while control did not hear it.
