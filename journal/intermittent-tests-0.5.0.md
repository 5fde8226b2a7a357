# Intermittent tests of 0.5.0

## Problem

Virtual time does not fix the order of goroutines, so a test with a fixed seed still varies. Many new tests had run only a few times. Each was repeated on four busy cores up to 100 times, within 6 to 15 s of CPU time.
A test of several seconds therefore ran only one to five times. For the costly tests of links and rebuilds, the measured values were printed beside their limits. 116 older tests of overloads, latencies and elections were repeated likewise, without a failure.

## Finds

| Test | Failures | Cause | Change |
| --- | --- | --- | --- |
| `TestOverloadOfTheLeadersLinkEnds` | Under the race detector | Three loads shared a counter of names. | The counter is atomic. |
| `TestUnitsOfAnAbortedStripeLeaveTheSendQueues` | 4 of 220 | A socket keeps the first unit that reaches it. Stripes of different sizes closed at one time, and one of four records could be first. | One record precedes the others, and the limit is half of the former. It passed 400 times, and fails without the withdrawal. |
| `TestRepeatedRecoveryWarnsOfNoGapAfterARefusal` | 3 of 26, and in CI | Full drives were to keep a deletion out of the log, but an open extent has preallocated space. If the log was written in that second, the recovery rightly refused nothing, and the key stayed deleted. | Writes of recovery extents fail instead, for two intervals of the log. It passed 52 times. |
| `TestOverloadOfTheLinksWaitsInTheGateway` | 1 of 109 | It subtracted the refusals from 1,500 uploads, but offered 1,501. | It counts all of them. The limit stays. |

The last test has little margin: it admits 121, rarely 120, and requires 120. Its capacity of 15 uploads per second ignores the padding of the units, with which the links carry 13.6.
The link window alternates between one record and two, and reaches 11.5. Offering exactly 1,500 was the first attempt, and gave 120 in 57 of 400 runs, because the last upload is sometimes admitted.

## Limits near their values

The tests of recovery extents date a spare from the change of `erasure_period` only if it existed then. Every later extent is checked as before.

| Period, s | Oldest extent, s | At `975ff35a` |
| --- | --- | --- |
| 30 | 27.3 to 28.3 in 5 runs | 27.7 to 28.6 in 3 |
| 45 | 38.5 to 40.6 in 5 | Not run |
| 60 | 54.4 to 57.7 in 10 | 54.4 in 1 |

## CPU time

Encryption was suspected of making the simulation slow. Three seeds of `TestSchedules` took 256 s of CPU time at `975ff35a` and 308 s with it, in one run each and with schedules that are not identical.
The profiles have the same shape: Pebble's compactions are a fifth, and no cipher is among the 22 costliest functions. Four tests of `test/correctness` and three of `test/objects` took 28.4 s before and 30.4 s after. Nothing was changed.

`TestUndeleteContinuesAcrossARecovery` failed 2 of 24 runs. `recover` refused, as it must, because one survivor of control had applied an entry that nothing confirmed. The test wipes five voters
a second after the drives fill, which is about when control commits that they are full. Two other tests already followed the printed remedy in that case; this one now does too.

`TestRecoveryNeitherDropsNorTrustsTheEntriesOfASingleSurvivor/control` failed 1 of 8 runs. It expects a refusal for control, but relied on a periodic commit to give control an entry that the log lacks.
It now changes a setting, and passed 100 of 100 runs. The other 139 tests of recovery, undelete and the log passed 8 runs each.

## A pause that began after the test had resumed all nodes

`TestCopyReportsTheStoredTimeAfterAChangeOfLeader` hung once in a full CI run. The goroutine dump showed its last HEAD still connecting to a gateway, after 14 minutes.
Nothing cancelled the test's two pending pauses, so one that began after the copy had ended would pause that node forever. The test now cancels both before it resumes the nodes, and its assertions are unchanged.
In such a run, the copy meets no change of leader.
