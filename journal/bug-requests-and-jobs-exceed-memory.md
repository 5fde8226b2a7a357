# Completions, feed readers and inventories exceed the memory limit

**This bug is open.**

## Found

By models that tested the limits of release 0.5.0 on real processes, and that reviewed its code. No fix was attempted.

## Symptom

Concurrent completions of an upload with 10,000 parts took a node to up to twice its `memory_limit`, in two runs of five. Many slow readers of a feed, or 10,000 inventories, also take a gateway beyond it.

## Cause

Each handler and job must remember to reserve memory, and these three do not.

| Work | Memory | Test, expected to fail |
| --- | --- | --- |
| A completion | It reads all part rows, however few it lists. A store serves any number of those reads at once, and each timeout adds one. | `TestCompletionsStayWithinTheMemoryLimit` |
| A page of a feed | Up to 1,000 events are encoded without `reserveResponse`, and kept until the client has read them. | `TestUnreadFeedResponsesStayWithinTheMemoryLimit` |
| An inventory | Nothing bounds the number of jobs, and each task keeps its goroutines while it is idle. | `TestIdleInventoriesKeepNoGoroutines` |

## Test

The nodes of a test share one heap, so the first two tests bound the growth of all nodes together by one `memory_limit` of 128 MiB. They measure 364 and 179 MiB.
The third counts goroutines, nine for each inventory. A fix that limits the number of inventories would have to replace it.
