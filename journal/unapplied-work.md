# Unapplied work

Commit `261b4f9` holds a tree that was built on 0.3.0 and never released. It is in the history of `main` through a merge that changes no file,
and its own commits no longer exist. `git diff f194536 261b4f9` shows it, and its `journal/` describes each design.

It also calls itself 0.4.0 with cluster version 5, but its formats differ from those of the release. Never run it on data that you want to keep.

## What it holds

| Part | State in the release |
| --- | --- |
| Fixes of the change log, recovery, sealing, collection and the S3 API | Rewritten for the packages of 0.3.0; see the [bugs](README.md#bugs) |
| Object Lock, encryption at rest, erasure by key, the admin certificate as a second factor | Left out, because they are features |
| A link scheduler, hedged index reads, shorter stripe intervals, repair from local parity | Left out, because they are speed work |
| Explicit replica states, and other package boundaries | Left out, because no fix needs them |
| A simulation with prolonged faults, deletions and a final recovery | [Ported](simulation.md#release-040) without the features. Before the fixes of that tree, it failed 63 of 80 schedules. |
| Checkpoints that share stripes | Left out, so [their bug](bug-checkpoints-of-many-ranges-delay-erasure.md) is open |

## Its measurements

These are from its own documents, and were not repeated.

| Subject | Result |
| --- | --- |
| 420 virtual machines with 9,000 drives, one run | 99.2% of 80,000 PUT/s in time for 32 s; 99.9% of 40,000 PUT/s with a site down and 150 drives rebuilding |
| 204 cores | The objective held at 14,000 PUT/s in two of three runs |
| Rebuild of 150 drives | 5.6 hours, extrapolated from simulated hard disks |
| A saturated machine, against 0.3.0 | GETs and copies 7 to 14% slower, DELETE 16%, DeleteObjects 31% |

## Why it was not released

CI refused it twice, each time for one test: first `TestGatewayWithoutWritableGroupDoesNotStopCollection`, and with the faster repair
`TestRebuildResumesAfterPowerLossOfDestination`.

The first had met a second bug: a maintainer behind a failed link repaired nothing. Without that fix the test failed 6 of 21 runs, and with it none of 80.
The second was [an error of the test](bug-response-after-simulated-power-loss.md), and not of the repair.
