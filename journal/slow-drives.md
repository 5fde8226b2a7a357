# When all drives become slow

## Problem

The main job at 4,000 PUT/s on one machine had a [p99 of 9 s](performance-0.3.0.md) in two of three runs. I suspected `io_submit`, and [that was wrong](photo-put-regression.md#the-disk-path).

A run that sampled the block device reproduced it, with a p99 of 10.4 s. After 7.6 GB the disk entered its [slow regime](single-machine-roofline.md#the-disk-has-two-rooflines):
it fell from 1.4 to between 0.2 and 0.5 GB/s with 256 requests queued. The load lasted under 2 s more, but the cluster then wrote about 4.5 GB in 11 s. It had
36 failovers, and its memory grew from 3.2 to 8.1 GB. So the disk caused an overload, and tristore multiplied it.

`PUT /faults` reproduces that on tmpfs: 36 drives that drop to 10 MB/s under 3,500 PUT/s gave a p99 of 9.6 s and 1,645 errors, against 6.9 s and none for 0.2.0.

## Causes

1. **Fixed windows.** Twelve gateways had 48 MiB in flight each, or 1.2 GB of units, within about a second. Only acknowledgments showed the overload, after 2.2 to 2.8 s.
2. **Hedges.** Once all reads took a second, each was an outlier, and hedged without a budget.
3. **Failovers.** Drives with such queues look stalled, and whole sites silent. Each failover writes a window again.

## Options

The model is the load of `test/outage` on twelve nodes in virtual time: 3,480 PUT/s and 1,450 uncached GET/s for 6 s after 36 drives drop to 14 MB/s. Cells have two seeds,
and latencies are the highest p99 of a second.

| Change | Small PUT, s | Large PUT, s | GET, s | Successful small PUTs | Shard reads, GB |
| --- | --- | --- | --- | --- | --- |
| None | 7.7; 9.0 | 11.1; 10.4 | 4.3; 4.1 | 3,500; 4,569 | 2.7; 1.8 |
| **W: the windows of an overload while a stripe is 200 ms late** | 6.8; 6.0 | 10.4; 10.6 | 3.6; 3.4 | 2,867; 2,699 | 3.5; 2.8 |
| H: an outlier takes four times the average | 6.9; 6.9 | 8.5; 9.0 | 2.7; 3.0 | 3,545; 3,409 | 1.9; 1.6 |
| J: appends join a batch that waits for the drive's scheduler | 9.0; 7.4 | 9.3; 9.6 | 6.0; 4.3 | 4,597; 3,924 | 2.0; 1.9 |
| W and H | 5.3; 4.9 | 6.4; 8.1 | 2.4; 2.5 | 3,076; 3,017 | 1.8; 1.7 |
| W, H and J | 4.3; 5.3 | 7.1; 8.8 | 3.0; 3.1 | 3,497; 3,413 | 1.9; 1.7 |
| W, and S: no outliers while 15% of the reads take a second | 7.1; 5.4 | 7.0; 7.8 | 2.4; 2.2 | 4,088; 3,005 | 1.9; 1.9 |
| W, S, and appends pass waiting reads after 500 ms | 4.9; 6.6 | 8.5; 8.5 | 4.5; 4.9 | 3,284; 3,029 | 2.0; 1.9 |
| The same and J | 3.5; 4.9 | 7.5; 7.8 | 5.3; 7.5 | 4,053; 3,477 | 2.2; 2.0 |

The combinations also have the [limiter's changes](photo-put-regression.md#false-overloads).

- **The drive's scheduler** only moves the delay from PUTs to GETs, which flow control prefers. With all drives on one simulated device, J doubled the failovers, from 24 and 26 to 59 and 46.
  The commit "Keep appends in order with reads in the drive's scheduler" removed both changes.
- **S replaced H** when a test of one slow group of drives failed. The cause of that failure was another change, and the model does not show which of the two is better.
- **S was removed too.** In `test/overload` a few hot drives hold many of the requests. GET p99 was 2.5 to 5.8 s in three of five runs with a share of 15 or 50%, and at most 2.0 s in eight without the rule.
- **W keeps two full stripes** outside an overload. With a window of one, the test of a stall's backlog took 4.7 s in 6 of 50 runs, for a limit of 4 s. It now took under 3.7 s in all 277.
- **Failovers** on that one device fell from 24 to 1, and the small PUTs' p99 from 11.4 to 6.9 s, with the changes for site outages (one seed). Among them, a site's timeout is now at least the latency of the other sites' answers.
  A stall timeout of four times the peak latency then had nothing left to prevent.

## On the disk

After 9 GB of other writes, the disk became slow within 5 s of 4,000 PUT/s. Three alternating runs on a busy host, of a build that still had S:

| | PUT p99, s | GET p99, s | Refused | Failovers |
| --- | --- | --- | --- | --- |
| 0.2.0 | 4.4; 8.8; 5.0 | 1.0; 3.2; 1.5 | 1,042; 3,680; 5,269 | 0 |
| Now | 4.7; 4.9; 4.5 | 0.5; 0.5; 1.1 | 6,403; 1,477; 7,406 | 0 |

No request failed otherwise, and memory peaked at 4.4 GB.

## Open

- While all reads take a second and their limiter has not begun to refuse, hedges can double the bytes read.
- A gateway whose group has a drive that reads alone overload gets no acknowledgment for seconds, and cannot tell that from a failover.
- A backlog fails only while new uploads are refused. If the load stops first, the backlog is written, however late.
