# Mutations as data, and correctness tests by subject

## Problem

`scripts/check-mutations` had 466 entries in 1,035 lines of shell. Every new entry edited that file, and the mutations of one package could not be selected.
`test/correctness` was one package of 377 tests in 115 files, whose name selected nothing. Every mutation that named it compiled all of them.

## Mutations

| Option | Result |
| --- | --- |
| Shell fragments by package | Not built. Go source inside shell quotes stays hard to read. |
| One directory of data files | Not built. A file that is away from its code is overlooked in a refactoring. |
| **`mutations.toml` in each package** | 55 files. TOML's literal strings need no escapes, and Python reads them without a dependency. |

The arguments that the shell passed and the entries that the runner loads were compared, and all 466 were identical. `-q` takes 0.7 s, and now also fails if a `-run` pattern matches no test.

`-c COMMIT` selects the mutations whose own package or test packages have changed. `scripts/run-long-tests mutations` uses it, and `.ci/run` does not: `internal/replication` alone has
over 100 entries, each of which compiles that package again, and some mutants are detected only by tests with random schedules.

## Correctness tests

| Option | Result |
| --- | --- |
| Each package embeds the shared fixture in a type of its own | Not built. Every shared constructor and callback would need a wrapper. |
| **One exported fixture; a step that only one package uses is a function of that package** | Eight packages of 23 to 114 tests, and 1,060 shared lines. |

A program moved the declarations by their type-checked references, so no test was edited by hand. `-test.list` gives the same 377 names before and after.
The 23 tests of `deletion` took 118 s of CPU in the old binary and 115 s in their own, in one concurrent run of each. The other packages were not compared, and seven more binaries are linked.

## Surviving mutations

Five mutations survived. Each is now detected by a new test:

| Mutation | Why its test passed | New test |
| --- | --- | --- |
| Timeouts in the delay of a range | At 500 PUT/s the wait for the store's window also reports the overload: 498 PUTs were refused with and without the mechanism. At 30 PUT/s, 24 against none. | `TestQueueInWhichAttemptsTimeOutIsRefusedBeforeTheWindowFills` |
| No hold-down after planned transfers | A leader that has worked without a queue is replaced early even in a hold-down. A hand-off has no such exception. | `TestPlannedTransfersDoNotDelayAHandOff` |
| The `Date` of an open second | In `TestReadDuringAStalledPutReturnsNoDateThatThePutShares` the read waits for the stalled PUT and returns it, so the check of a replaced object does not apply. | `TestReadThatCannotCloseItsSecondReturnsNoLaterDate` |
| The second read of a reader | The same test. The PUT has to commit between the first read and the reader's commit. | `TestClosingASecondReturnsAPutThatCommittedAfterTheFirstRead` |
| The attestation remedy while a leader remains | Health names the right nodes in `TestHealthNamesAnAttestationWhileALeaderRemains` even without the rule. The reason was not investigated. | `TestLeaderThatCountsNoQuorumIsStalled`, a unit test |
