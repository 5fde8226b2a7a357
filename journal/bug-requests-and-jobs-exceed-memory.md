# Completions, feed readers and inventories exceed the memory limit

**The part on inventories is open.**

## Found

By models that tested the limits of release 0.5.0 on real processes, and that reviewed its code.

## Symptom

Concurrent completions of an upload with 10,000 parts took a node to up to twice its `memory_limit`, in two runs of five. Many slow readers of a feed, or 10,000 inventories, also took a gateway beyond it.

## Cause

Each handler and job had to remember to reserve memory, and these three did not.

| Work | Memory | Test |
| --- | --- | --- |
| A completion | It read all part rows, however few it listed. | `TestCompletionsStayWithinTheMemoryLimit` |
| A page of a feed | Up to 1,000 events were encoded without a reservation, and kept until the client had read them. | `TestUnreadFeedResponsesStayWithinTheMemoryLimit` |
| An inventory | Nothing bounds the number of jobs, and each task keeps its nine goroutines while it is idle. | `TestIdleInventoriesKeepNoGoroutines`, expected to fail |

The nodes of a test share one heap, so the first two tests bound the growth of all nodes together by one `memory_limit` of 128 MiB. They measured 364 and 179 MiB before the fix.

## Fix

**A completion reads as many parts as it lists,** and reserves 1 KiB for each from a pool of its own, with a wait of up to 5 s. The first version shared the pool of DeleteObjects. A model that tested it saw completions of 17 parts take 3.4 to 3.7 s instead of 0.07 behind bulk deletions in another bucket, which `TestCompletionsWaitOnlyForEachOther` now covers. Reserving for the stored parts was no option, because their number is unknown before the read.
A list that omits stored parts needs further reads. Pages of the list's own length would take 100 reads for 100 parts that are spread over 10,000, so such a page has at least 256 parts, which allows at most 40 reads.
The usual completion, which lists parts 1 to N, still takes one read. `TestCompletionFindsListedPartsAmongOmittedOnes` covers the pages.

**Events share the memory of listings that are being sent.** While slow clients hold it, a page or a line of a stream is read again with half as many events, so a consumer is slowed and not refused. `TestShortenedFeedResponsesOmitNoEvent` compares both with the whole feed.

**`writeDocument` charges the response to every GET whose handler has not done so.** That also covers lifecycle rules of 512 KiB, policies and the list of inventories. A change must still reserve by itself, because it can be refused only before it takes effect.

The testers' scripts for completions and feeds each passed once on real processes.

## What remains

- No fix was attempted for idle inventories. A limit on their number would let one owner use them all, so the runner should release an idle task instead.
- A store does not bound the reads of parts that it serves at once, only each gateway does. A part of several GiB has more locators than 1 KiB covers.
