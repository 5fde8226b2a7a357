# A cluster time that never steps back

## Problem

Release 0.4.0 let the cluster time follow clocks that were behind, and had gateways guess which presigned URLs might have expired before the step.
[Two cases remained](bug-restart-stepped-the-time-back.md), each with a failing test: a step of under 100 s, and a URL that is dated after a large step.
The journal called them impossible, because "clocks are behind now" and "clocks were ahead before" look the same to the nodes. That proof holds, but it only shows
that one of the two must be the default. A revived URL is a wrong answer. Refused signatures are an outage that an operator can see and end.

## Design

1. A vote that is up to a minute earlier slows the time by 10%. One that is further back is ignored.
2. The control leader commits the time every 2 s, to a row outside the map and the change log.
3. A leader without a time starts at no less than the record plus the time since it read it, and no less than the median of the nodes that kept running.
   Unless a whole site has kept the time, or every node has reported and the vote is 4 s past the record, it first waits 4 s. That covers the age of the record, and can never put the time ahead of right clocks.
4. `admin time reset` is the only step back. One header change records the step and starts a time epoch. Records and nodes' times of another epoch count for nothing.

This deleted `HasExpiredBeforeStep`, its check in every presigned request, the marking of gradual steps, and the heuristics `IsContinuedBy` and `mayReportRunningTime`.

## Options

Only the chosen ones were built.

| Question | Rejected | Why |
| --- | --- | --- |
| Where the record is | In the map's header | 1,000 nodes would fetch a new map every 2 s, and every other change of the header would conflict with it. |
| | In the change log | An idle cluster would write a stripe every few seconds. After a recovery, the clock history bounds the time instead, less precisely: it is written every 40 s and can be a minute off. |
| The first time | The record plus 4 s, at once | A quick restart with right clocks would be ahead, and refuse URLs before their expiry. |
| A vote far behind | Slewing toward it | URLs would live 10% longer without a bound, and a right cluster time would drift to wrong clocks until signatures failed. |
| The epoch | A counter | A recovery from older metadata would repeat it. Map versions jump at a recovery. |
| The reset at cluster version 5 | Refusing it | A held upgrade would have no way out of a wrong time. The step fits the existing history; only the epoch is missing, so a node that missed the reset can undo it there. |
| The target of a reset | A time that the operator types | The vote would pull the time away from it again. The operator's clock is only a guard: it must agree with the sites. |

## What the new rule made dangerous

An error forward used to heal at the next vote, and is now permanent. Three paths needed a change. They were found by reading the code, and each has a test.

- **The leader's monotonic clock jumps,** as after a faulty migration of a virtual machine. One machine would have stopped all signatures. A leader that measures a minute without any heartbeat
  now discards its time, ignores the queued heartbeats, and starts again from the nodes.
  A later test showed the same for a follower that leads before its next heartbeat: a jump of an hour moved the whole cluster in three of three runs. A new leader now ignores
  its node's time if that is over three minutes beyond the record, as a restarted one has none. The node's wall clock would be no witness, because it usually jumps too.
- **A node misses a reset,** and then leads or supplies the running time. Hence the epoch. Such a node also still reports the correction of its wall clock as a step, and the vote without steps
  would have restored the wrong time, so its steps are dropped too.
- **Two sites disagree, and both are behind.** The time is then unknown, and gateways checked URLs against the later site. The record is now among those times.

"Slewing" was also a series of steps back by 100 ms, one for each heartbeat, which could revive a URL for that long. A node's time now stands still for the length of such a correction.

A mutation check then showed that one test passed by luck: the first node of a returning site counted as the whole site, so the leader stopped waiting, yet one node does not bound the time. It now waits for a second.

The reset first held a mutex during its commit, which hung a test once: virtual time stands still while a goroutine waits for a mutex. 52 runs of the new tests had not shown it; `TestConcurrentResetsKeepARightTime` does.

The record also broke two recovery tests, which no reading had predicted. A recovery copies a single surviving replica only if the log reaches its position, and control's position now
advances without any logged change, so `recover` always asked for `--trust-single-survivor`. The log now has to reach the survivor's last logged change.

## Time floors

A range's floor must fall after a reset, or all its writes share one date until the time catches up. Release 0.4.0 guessed: a mutation that was a minute older but had a newer epoch of extents lowered it,
which a delayed commit could also satisfy. Each mutation now carries its time epoch, and the floor remembers that of the mutation that set it. A later epoch lowers a floor that is more than a minute ahead.

| Rejected | Why |
| --- | --- |
| One command that lowers every range | It waits for every range, and a gateway that has not heard of the reset raises the floor again. |
| The floor keeps the highest epoch, and older mutations take its time | After a recovery from metadata that precedes the reset, every mutation would be older, and the floor would never move again. |
| The leader alone supplies the epoch | It cannot tell a gateway that missed a reset from one that learned of a step forward first. |
| Lowering a floor that is less than a minute ahead | A floor that is ahead gives no wrong answer, and a needless reset should reopen no second. |

On real processes whose time had been 400 days ahead, a cache then got 304 for an object that was overwritten after the reset, because it held a later date.
An `If-Modified-Since` in the future is now ignored, unless it is the object's own date; a 200 is always a safe answer. `If-Unmodified-Since` cannot do the same, because clients send distant dates in it and expect success.

## Results

On twelve real processes, a URL that was dated five minutes ahead expired while the clocks were four hours ahead, and all nodes restarted with the earlier clocks. Release 0.4.0 served it again.
Now it gets 403, health names the reset, and signatures work within 2 s of the command. An immediate restart of all nodes served again after 2.3 to 2.9 s with right clocks (four runs; 1.1 s in one run of 0.4.0), and after 5.1 and 5.3 s with clocks that were behind.

## Tests

`TestUnrecordedStepBackRevivesNoExpiredURL`, `TestLargeStepBackRevivesNoURLThatIsDatedAfterIt`, and those in `test/correctness/clock/time_reset_test.go` and `internal/control/server/leader_time_test.go`.
Tests that move all clocks ahead and back now run a reset. `TestSmallCorrectionsThatAddUpToAStepOnlySlowTheTime` replaces the test of gradual steps, whose refusals no longer exist.

## Cost and remainder

Control commits one small entry every 2 s. A restart of all nodes can wait 4 s. Clocks that start ahead in two sites need an operator.

If two sites restart with clocks that are behind and fewer than two nodes keep running, nothing has measured the time for which control had no quorum. The time loses that much,
and up to three minutes more after a metadata recovery or at cluster version 5, where only the clock history exists. A leader of release 0.4.0 still steps back during an upgrade, and new gateways then refuse no URL for it.
