# CI that a busy machine cannot fail

## Problem

CI took 20 minutes, because its stages ran one after another and it linted twice. `go test ./...` also started clusters of real processes
(`test/s3`, `test/clients`, `test/faults`) beside simulations that use every processor. A starved cluster times out and refuses requests, as it should, so
[the result depended on the load](bug-api-tests-failed-on-a-starved-machine.md).

## Options

| Option | Verdict |
| --- | --- |
| Retries in the tests' client | Used in 0.4.0. They hid [a bug](bug-constant-commit-latency-was-an-overload.md), and cannot cover a timeout, whose outcome is unknown. |
| One in-process cluster for all API tests | Not possible: a `synctest` bubble has no subtests. |
| **An in-process cluster for each API test** | 23 s on four cores, and no dependence on the load. The same tests take 96 s there on real processes, 72 s of them for one erasure. |
| A build constraint on every file of `test/faults` | A new file without it would break the untagged build, which the single tagged run of the linters cannot see. The tag sets a variable, and the tests skip. |
| `nice` for the race detector | Not built. That stage also runs the tests of real sockets. |

## Decision

`go test ./...` starts no cluster of processes. `.ci/run` runs it concurrently with the race detector and the linters, and then each real-process suite alone,
including the same API tests and Go clients. The tests of `tristore admin keys` and `erase` need the binary, and run only there.

Virtual time starts in 2000, so the fixture first sleeps until 2027: the tests use 2001 and 2024 as past dates. The bubble also found that the MinIO test leaked a goroutine for each object that it did not close.

`test/correctness` is the longest package. Its 55 serial tests took 173 s on a busy machine before any parallel one could start, so most are now parallel too.

## Tests on the real clock

Concurrent stages raise the load on the remaining tests of real sockets. I ran those of `rpc`, `tcp`, `http1`, `bench`, `devcluster` and `cmd/tristore` 5 to 20 times each at
a low priority beside busy processors. Only `TestRepliesToAFullSocketDoNotBlockAndKeepTheirOrder` failed, in 4 of 8 runs under the race detector at `nice` 15: its client
stopped reading for more than the 3 s after which a connection counts as dead. It now reads one byte per millisecond instead.
