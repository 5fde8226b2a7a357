# Faults on real processes

## Problem

The simulation replaces sockets, files, signals and time, so it cannot find a fault in how the server uses them. `test/faults` runs the shipped binary under the load generator, and trusts only what clients saw and what is on the drives.

## Choices

- **Temporary faults are unlimited; permanent damage has a budget.** Kills, pauses and partitions may hit every node at once, because they must never cost a right answer. Destruction is confined to one site and one more drive for the whole schedule, so that any loss is a violation whatever repair had done by then.
- **P4 is checked from the first instant, with no grace period,** but only for a single fault that the system must mask. With overlapping faults, 503 is a correct answer.
- **Redundancy is read from the drives.** The status is only the signal to look. This found the one leak below, in a cluster that reported itself converged.
- **Orphans are checked by deleting everything** and waiting for the last shard file to go, which needs no knowledge of the collector.
- **A destroyed drive is truncated as well as removed.** A running node could otherwise go on reading through open descriptors.

## Results

The runs used several consecutive commits, on a machine whose load average was 100 to 500 from other work. No history of a schedule had a violation. Three schedules failed to converge; each passed with the same seed after its fix.

| Seed | Symptom | Cause |
| --- | --- | --- |
| 7 | A drive stayed failed. | Deleting a shard file that was still open, and had vanished, was treated as a drive error. |
| 20 | One shard file stayed longer than its sealed extent. | The seal time came from a clock 400 days ahead, so the grace period before trimming never ended. The cause was inferred from the schedule and reproduced by a unit test; the rerun alone proves little, since timing varies. |
| 6 | Drives failed long after a slow-drive fault, and a shutdown took 3 minutes. | The injector: 7 s of 5 s seeks queued minutes of delays, which the end of the fault did not release. |

A later run with new seeds found one more failure to converge. With seed 312, a split failed with "descriptor changed", the load ended before another was needed, and the finding `RANGE_CANNOT_SPLIT` stayed for the 3 minutes that the test waits. Only a successful split, a change of leader or 30 s without requests cleared the error. It now expires after 30 s unless another attempt fails.

Three failures were errors in the tests:

- The hot prefix test required two split events and saw one, which made nine ranges. It now requires five ranges.
- A P4 interval included requests that were still in flight when the test killed a second site. The interval is unchanged, and the second fault comes 5 s later.
- Seed 1 waited to clear a fault on a node that had restarted behind a partition, and so could not authenticate the request. A restart clears faults, and the request is no longer sent.

A separate check of these three corrections:

| Correction | Verdict |
| --- | --- |
| Five ranges instead of two splits | Stricter on the ranges, since two splits can make three, but it no longer showed that a range made by a split splits again. `TestHotPrefixSplitsAgainOnEachDate` requires that, at 2,000 PUT/s. |
| The second fault comes 5 s later | As strict. The checker selects requests by their start, so the same requests must succeed, and P4 promises nothing once a second site is down. The first site stays down, so nothing is re-encoded in those 5 s. The earlier version was never committed; this verdict rests on the description above. |
| No request to clear faults that a restart cleared | As strict. Only a request that changes nothing is skipped. Every update assigns a new map or appends to a slice, so the comparison cannot hide an injection. |

## Sensitivity

Seed 13 on two mutants, one run each:

| Removed | Reported |
| --- | --- |
| The lookup of a mutation's earlier result | 1 key not linearizable, 1 stale LIST entry |
| ReadIndex before index reads | 11 keys not linearizable, 1 lost object |

The first margin is thin. A duplicate is visible only if another write of the same key falls between its two applications, which is why 30% of the requests go to 50 keys.

## A connection of the previous process

Seeds 601 and 704 each reported one LIST that failed on a live gateway during a masked fault. Both failed within 0.3 ms, 4 s
after that gateway had been killed and started again by the preceding episode. The client of the delimiter listings sends
five requests per second to twelve gateways, so it had not used its idle connection while the gateway was down, and sent the
request into a socket that the dead process had closed. A busy client finds that out during the fault, where it is allowed.

Retrying would hide real failures, and excusing the listings from P4 would weaken the check. The client now peeks at a socket
that was idle for 100 ms before it sends, and connects again if the socket is closed. The test and the checker are unchanged.

## Observed and not fixed

- When only the link between two sites fails, a gateway cannot reach leaders in the other site, although the third site reaches both. Forwarding, or moving leaders to the third site, would fix it.
- At a steady 470 writes/s and a limit of 150 per range, three minutes of faults left 107 to 324 ranges in three early runs. The backlog after each stall probably counts as offered load, and ranges never merge.

## A hung drive in a shutdown

A graceful shutdown waited for drive I/O in progress, without a bound. A system call cannot be canceled, and `Close` must keep waiting, because its callers open the directories again. `Shutdown` therefore returns an error 10 s after the drain, and the process exits, which is a crash like those above. `TestHungDrivesDoNotBlockShutdown` covers it.

## Random schedules

Seeds 1 to 20, and 101 and 102 with two index cells, pass: 507 faults in 74 minutes, 4.9 million operations of which 387,000 were checked against P4, 952,000 keys read back, and 36 million observations of a key by a LIST page. A seed fixes the faults and not the timing, so it does not replay a run exactly. The harness is sensitive: seed 13 reports violations if the index's duplicate detection or its ReadIndex is removed.

Another 14 schedules, at commits `34c60c6` and `bc626e7`, had no violation: 339 faults in 47 minutes, 3.06 million operations and 602,000 keys read back. One of them did not converge because of a stale warning about a split, which `622b3b9` fixes.

Those runs precede `test/apimodel` and the delimiter listings. With both, at commit `22ea941`, seed 424 passes with the 12+12 code and seed 436 with 18+18, on 4 drives per node: 49 faults and 395,000 operations. Seeds 437 and 438 pass with 18+18 at `98ad011`, with 411,000 operations.

The latest schedules ran up to four at a time on 12 saturated cores. Seeds from 701 have two index cells. The eleven that pass have 270 faults, 2.37 million operations of which 181,000 were checked against P4, and 458,000 keys read back.

| Commit | Seeds that pass | Seeds that fail | Cause of the failure |
| --- | --- | --- | --- |
| `014d5af` | 604 to 606, 701 to 703 | 601, 704 | One failed LIST each: the test's client reused a connection of a killed process. `11d0536` fixes the client. |
| `11d0536` | 602, 603, 704, 705 | 601 | An unacknowledged stripe was logged as unrecoverable, after a seal raced with a slot replacement. The history passed. `4c4c57d` reads the replaced drives, which closes that race ([sealing.md](sealing.md)). |
| `ba9c215` | 601 | | |
| `54a529c` | 601, run alone | | |
| `7d3e60e`, `0120cbf` | 901, 902 | 903 | 24 shard files remained after everything was deleted. In five of six repeats, a clock 10 minutes ahead had stamped abandoned uploads, which therefore outlived the test. Their age now counts from when the collector first sees them. Aborting them at once was rejected: a collector whose own clock is behind would end live uploads. |
| `4bf93fb` | 903, in three of three runs | | |
