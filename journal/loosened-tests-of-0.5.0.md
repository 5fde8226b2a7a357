# The tests that release 0.5.0 loosened

## Question

Several tests changed after they had failed. A model that had written none of the changes read each of them, and asked which faults of the product the former test detected and the present one does not.

## Results

| Test | Change | Verdict |
| --- | --- | --- |
| `TestCopyReportsTheStoredTimeAfterAChangeOfLeader` | It cancels its pending pauses, so a copy could pass without a change of leader. | **It was looser.** It now fails unless another node leads when the copy ends. All three cases passed 100 runs on busy cores, so the cancelled pause is rare. |
| `TestSchedules` | The moves of slots no longer share the two minutes in which redundancy must return. | It is as strict about redundancy. The former limit followed the number of empty drives that a schedule leaves, which no promise bounds. A stuck move now fails after one minute instead of two. Moves that oscillate among fewer than a quarter of the slots fail later, because each counts again. |
| `TestMetadataRecovery` | It may repeat `recover` with `--trust-single-survivor`. | It is as strict. It does so only if the replicas themselves show a single newest survivor, so a needless refusal still fails, and the whole history must still be linearizable. |
| `TestUndeleteContinuesAcrossARecovery` | It follows the same remedy, for control only, without that evidence. | Its subject, the index's log, is checked as before. It no longer detects a needless refusal for control, which the previous row covers. |
| The two tests of two repackers | They also pause the lease renewals of the paused repacker. | They are as strict. A stopped process renews nothing, so the former fault was one that cannot occur. No assertion changed. |
| `TestSetAsideStoreIsErasedOnlyWhileDeletionsAreAllowed` | It waits for the store's deadline plus 10 s, in place of 30 s. | It is as strict. The former wait was that deadline plus 11.5 s. |
| The tests of the expiry of recovery extents | A spare that existed before the change of `erasure_period` is dated from that change. | They are as strict for all data. The former period had backdated those spares by 15 minutes, which no shorter period can undo, and each must still expire within one new period. |
| The fault harnesses | They shorten `voter_replacement_delay`. | That adds replacements, and returning voters have their own tests: `test/simulation/returning_voters_test.go`, and a schedule of `scripts/run-long-tests` with `-faults.keep-voters`. |
