# Health hid a stalled change log while control was unavailable

## Found

By a model that tested the operator's tools on real processes.

## Symptom

During an outage of control, a restart of the index leader or a site failure stopped the change log, while PUTs were still acknowledged. Health did not show `RECOVERY_POINT_OLD`. A later recovery lost PUTs that were up to 53 s old; the recovery point that it printed was correct.

## Cause

Only control allocates extents, and the writer of the log holds no spare one. Health listed the finding only with a response from the control leader, although the lag comes from the stores.

## Fix

Health shows the finding without control. From 0.5.0, the log also [continues in spare extents](spare-log-extents.md).

An attempt for 0.4.0 gave every index store with a replica one empty extent, renewed it like an open one, and opened it only while control was unreachable.
With it, the test of a change of leader passed. On real processes, a site failure lost 12 of 2,160 PUTs and a restart of the leader 20 of 1,961, all within the bound. It was withdrawn:

- `TestRecoveryOfARangeThatHasJustMoved` failed in 32 of 32 runs, and in none of 20 without it: `recover` refused the single survivor of control, which had entries that the log lacked. They are probably the allocations of the new cell's spares.
- If the store of a follower failed while its process ran, its spare was still open 3 minutes after a request for checkpoints. An open extent delays an erasure. A failed store [now seals its extents](bug-failed-store-left-its-log-open.md).
- It covers one failure per store. A restarted store has no spare, and one that was renewed after the oldest unlogged change cannot take that change, because an erasure would miss it.

Another 190 of the 241 tests of `test/correctness` passed with it. The others, the simulated schedules and the load on control with 1,000 nodes were not checked.

## Test

`TestStalledLogIsAFindingWithoutControl`.

## Cost

None.
