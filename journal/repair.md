# Repair

**Partly superseded:** a rebuild now reads the other two slots of its [triple](local-parity.md), and `k` sources only if one is missing or a link is congested.

## Problem

150 failed drives are 133 TB, and with 18+18 each rebuilt byte needs 18 bytes of sources. If those
crossed sites, repair would need at least 7 times its output in inter-site bandwidth. It must also serve
the weakest extents first, survive any crash, and leave the drives to the clients.

## Design

- **The maintainer of a group orders, and the destination pulls.** If every destination polled control,
  each row would be listed 36 times. Priority is applied three times: in the maintainer's queue and the
  destination's admission by exact margin, and at the source drives by class.
- **One shard of an extent at a time.** A finished shard raises the margin, so the extent queues again
  behind weaker ones. It is also a local source for the next shard: rebuilding a whole lost site of 18+18
  costs 2 inter-site bytes per byte for the first six slots and 1 for the rest, 1.5 in total.
- **Partial sums.** Sources come from the destination's site and one other, which sends one sum.
- **No progress record.** The destination verifies its own file, and skips the units that match their
  header. The same code resumes, backfills a gap and replaces a rotted block.
- **Deleting the file of a moved slot is fenced.** A paused sweep could otherwise delete a file after its
  drive had rejoined the group and been found complete.

## Measurements

`go run ./test/rebuild`, drives on tmpfs, 20 ms between sites, on a 32-core machine whose load average
from other jobs was 50 to 500. Counts and byte ratios are reliable; latencies are not. To fit in memory,
objects were 10% of the photo mix and shards a few kilobytes. Client load was a fixed rate, because
half of capacity could not be determined under that contention.

9,000 drives, 36 processes, 18+18, data in all 2,000 groups, 150 drives deleted, one site stopped:

| Timing | PUT/s | Objects read back | Failed requests | Repair | Inter-site bytes per byte | PUT p99, ms, without / with repair | GET p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| deferred | 500 | 65,960, all | 0 | 9.5 s | 1.00 | 565 / 598 | 422 / 455 |
| deferred | 1,000 | 55,489, all | 0 | 8.6 s | 0.98 | 260 / 381 | 186 / 283 |
| mid-rebuild | 500 | 47,538, all | 0 | 19.2 s | 0.99 | – / 1,556 | – / 1,458 |
| at once | 500 | 29,411, all | 0 | 24.4 s | 0.91 | – / 1,040 | – / 680 |

Failed requests are small PUTs and GETs. Ratios below 1 include two-site extents, which are rebuilt
within a site. Extents by margin in the first run:

| Second | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| 0 | 3 | 3 | 111 | 667 | 2,329 | 3,559 |
| 3 | | 3 | 20 | 361 | 2,579 | 3,709 |
| 4 | | | | 135 | 1,870 | 4,667 |
| 5 | | | | | 1,326 | 5,346 |
| 11 | | | | | | 6,672 |

### Throughput without clients

Tiny shards measure only overhead, so these runs use 3 GB of full-size objects on few drives, slowed to
100 ms per seek and 15 MB/s so that the drives, and not the contended processor, are the limit. The
roofline keeps every live drive busy with 19 operations of 1 MiB per MiB rebuilt. One run each.

| Topology per site | Version | Whole rebuild | From 10% to 90% | Roofline |
| --- | --- | --- | --- | --- |
| 12 nodes × 3 drives | first | 4.2 and 4.8 MB/s | | 22.1 |
| 12 × 3 | page cache modelled | 6.4 | | 22.1 |
| 16 × 1 | time slices | 5.8 | 6.7 | 9.7 |
| 16 × 1 | and uniform source choice | 5.3 | 6.0 | 9.7 |
| 13 × 1 | the same | 5.3 (68%) | 5.8 (74%) | 7.8 |

The first three figures start at the first finished shard, and the others when control replaces a drive.

- The first loss was an artifact: the slowed drive charged a seek for each identity check, which a real
  drive serves from the page cache.
- The ratio rises as groups cover the drives more evenly, so I attribute most of the remaining gap to the
  skew of a few dozen extents in a few groups. I did not measure the load per drive.
- **A real defect:** two extents of margin 3 waited 25 s behind extents of margin 5. Five rebuilds had
  started before control noticed the outage, so they kept the lowest repair class, and the drives
  throttled them. A rebuild call now returns after 3 s with its position, and the next call has the
  current margin and sources.
- Choosing uniformly among the slots of two sites, instead of all local slots first, showed no gain with
  failures in both sites. It stays because failures in one site otherwise read every drive of that site
  for every shard; that case is not measured.

### Client latency on hard disks

117 drives at 10 ms and 150 MB/s, 4 deleted, 50 PUT/s of the full mix. p99 in ms without / with repair;
each figure with repair rests on 140 to 470 requests.

| Version | PUT | GET |
| --- | --- | --- |
| Up to four repair operations on a drive without a client for 100 ms | 133/150, 118/162, 130/154 | 103/150, 99/170, 99/150 |
| One operation for 10 s after any client | 114/373, 122/178, 137/162 | 65/215, 85/145, 85/103 |

The target is a ratio of 1.5. **It is not met reliably**: 4 of 6 figures in the first row and 3 of 6 in
the second are within it. My guess was that a client arrives behind four queued repair reads. In virtual
time the change does bound that wait to one operation, but on real processes it showed no gain above the
noise, and the read path changed between the rows. It needs a quiet machine and longer runs.

### Both again, with longer rebuilds

Throughput: `-nodes-per-site 13 -drives-per-node 1 -failed-drives 2 -preload-bytes 3000000000 -extent-bytes 67108864
-preload-gateways 2 -size-scale 1 -disk-slowdown 10 -rate 0 -timing deferred`, alternated. Skew was not the main loss.
A time slice ended by completing the unit that its last window had cut, and that short read cost a seek on all 18
sources. A slice now ends at the last whole unit, and the next one reads the rest again.

| End of a slice | MB/s, of 7.8 | Inter-site bytes per byte |
| --- | --- | --- |
| Complete the unit | 5.2, 4.8, 5.1 | 1.00 |
| Drop the partial unit | 6.1, 6.2, 6.1 | 1.03 |

The repeated bytes grow with the unit. If a starved 6+6 rebuild reads one window per slice, they can reach half of its output.

Latency: the same with `-drives-per-node 3 -failed-drives 6 -preload-bytes 5000000000 -preload-gateways 4 -disk-slowdown 1
-rate 50 -window 15s`, on 22 cores of its own. p99 in ms without / with repair, from about 700 PUTs and 280 GETs; seeds 1 and 2.

| Version | PUT | GET | Repair, MB/s |
| --- | --- | --- | --- |
| Before | 133/446, 130/307 | 71/227, 79/231 | 35, 37 |
| Readers avoid slots that are being rebuilt | 133/614 | 77/307 | 44 |
| One repair operation per drive, over all three classes | 133/248 | 81/178 | 44 |
| Both | 223/244, 114/190 | 93/141, 77/124 | 39, 42 |

- I guessed that the tail was the fence at the start. The latency per second showed that it lasts while the weakest
  extents are rebuilt. The limit of one operation applied to each class, so a client waited behind three.
- A replaced slot is online and empty, so a read asked it first and decoded one or two round trips later. The map now marks
  such slots. Alone that showed no gain, and it makes reads of new extents in those groups decode too.
- **Sharing one operation caused a deadlock**, which review found. A repair write takes its grant before it enters the
  file's queue. If a late append of a rewrite was waiting for a grant at the head of that queue, neither could proceed, and
  all repair on the drive stopped for as long as it had clients. Such an append now runs under the repair write's grant.
- **The target of 1.5 is still missed.** A client waits for one repair read of 17 ms on the slowest of its drives, and a
  write waits twice, for the data and for the sync. Smaller windows would shorten that and cost throughput; they were not tried.

## Not built

Repair has its own connections, so it never queues in front of client bytes in a socket, but nothing
gives clients priority on a saturated inter-site link. `repair_bytes_per_second` is the limit. [repair-pacing.md](repair-pacing.md) covers the machines' own links.
