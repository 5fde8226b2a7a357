# The storage path with one processor

## Problem

[An event loop for storage](wake-ups.md#hand-offs-not-kept) promised a sixth of its processor time: requests handled on the connection's goroutine, no thread that blocks, and no
`stat` or `open` per request. A prototype with io_uring had gained 140 µs per PUT at 0.4.0. Since [GOMAXPROCS follows the load](adaptive-gomaxprocs.md), a storage node
below 0.3 cores already runs the reader, the file's writer and the reply on one thread. The question was what the rest still gains.

## Options

A development cluster of 42 processes on four busy Xeon cores and ext4, at 500 PUT/s through one gateway. Other jobs moved the times by 10%, so the table gives the servers' time
as a multiple of the client's. Each row from the second on includes the second. Two runs have 20 ms between sites; the runs without delay have more and smaller stripes.

| Variant | Relative CPU | Switches per PUT | Without delay: relative CPU | Switches |
| --- | --- | --- | --- | --- |
| **`io_submit`, and a check of the file around each write** | 10.4; 11.2 | 70; 68 | 16.1; 17.3 | 96; 108 |
| One check per second, and cached descriptors for reads | 10.4; 10.8 | 66; 64 | 17.0 | 100 |
| `io_submit` as a raw call, which is unsafe | 11.1; 10.5 | 66; 59 | | |
| io_uring | 10.3; 10.8 | 60; 63 | 15.5 | 93 |
| io_uring with `IOSQE_ASYNC` | 10.4; 10.3 | 66; 63 | 16.4; 16.9 | 92; 116 |

No variant gains more than the spread of the first row, although each gives up the detection of a deleted or rolled-back file for a second. None was kept;
the commit "Prototype io_uring and cached descriptors for shard files" has them.

- I expected io_uring to silence the runtime's monitor thread. On storage nodes its switches fell only from 27 to 19 per PUT, and the other threads' rose. The monitor also wakes for every
  timer, and polls for as long as a goroutine runs.
- By my reading, only `IOSQE_ASYNC` is safe, because a write that is submitted inline can still wait for the filesystem's journal. It hands each write to a kernel thread, which is the hand-off again.
- Docker's default profile denies io_uring, so `io_submit` would have remained as a second path.
- Replies are not batched further. A node gets one unit of each stripe, and the replies that are queued for one peer already share a write.

## What was kept

| Change | Gain |
| --- | --- |
| The identity of an open file is read once | Two `stat` calls per append in place of four, with the same checks. About 8 µs per PUT in one profile. |
| RPC handlers reuse their goroutines | Stack growth fell from 1.2 and 1.1% of all samples to 0.5 and 0.4%, in two alternating pairs at 800 PUT/s. The total fell by about 1%, which is within the noise. |

The writers of shard files now reuse their goroutines too. A storage node of the reference cluster spent 5.8% of its time growing their stacks, because they also encrypt and send the reply.
The delay of a development cluster moves that reply to another goroutine, and had hidden it. Without the delay, stack growth fell from 2.30 and 2.34% of all samples to 0.09 and 0.02%.

## A slow drive with one processor

A blocking call holds the only processor until the monitor takes it away. To bound what that costs the other drives, a process answered one-byte requests over TCP while
some of its goroutines repeated blocking calls of 20 ms. The figures are the p99 of two runs, in µs.

| Blocked goroutines | Four processors | One |
| --- | --- | --- |
| 0 | 114; 116 | 114; 120 |
| 1 | 113; 109 | 153; 299 |
| 8 | 169; 143 | 437; 370 |

Many short blocking calls lengthen the run queue, and the node then gets all its processors.
