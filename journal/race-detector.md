# The race detector and virtual time

## Problem

A CI run ended in `internal/node` with `ThreadSanitizer: CHECK failed: tsan_rtl.cpp:346`, and reported no race. The same commit had passed before.

In Go 1.26.8, a timer of a `synctest` bubble that has already expired runs on the goroutine that starts or reads it (`runtime/time.go`). All such timers of a bubble
share one race context, and nothing serializes them ([Go issue 78156](https://go.dev/issue/78156)). Sixteen goroutines that loop on `<-time.After(0)` reproduce it:

| Processors | Crashes in 10 runs |
| --- | --- |
| 8 | 10, two of them with the message of CI |
| 2 | 10 |
| 1 | 0 |

## Options

| Option | Result |
| --- | --- |
| Repeat a run that crashed | Rejected: the crash corrupts memory, and half of those on two processors were a plain SIGSEGV. A retry would hide the project's own crashes. |
| Never start an expired timer | Not tried. A timer also expires while nobody waits for it, and libraries start timers too. |
| Patch the runtime through `-overlay` | Not tried. It ties the project to one Go release. |
| **One processor per process, one process per test** | `scripts/check-races`: 628 tests in 5 min 12 s on 29 shared cores. A planted race is still reported. |

One processor explores fewer interleavings; the run without the detector still uses all processors. A store would have had one apply worker, which hides races
between workers, so it now has at least two.
