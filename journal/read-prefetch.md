# Overlapping a GET's index read with its shard read

**Partly superseded:** [quorum reads](quorum-reads.md) now confirm a row in one round trip. The prefetch holds.

## Problem

On separate machines 20 ms apart, GET p50 was 75 ms, and GET p99 reached its limit of 150 ms before
PUT latency reached its own. A GET was three round trips in series: to the range's leader, the
leader's ReadIndex, and the shard read.

## Options

| Option | Verdict |
| --- | --- |
| Leader leases, which remove ReadIndex | Not built: safety must not depend on a clock (I4, I8). |
| A gateway cache of key to locator | Not built: with hundreds of gateways, few reads repeat on one. |
| Ask a replica in the gateway's site for its possibly stale row, and read that record while the leader confirms | Chosen. Every range has three replicas in each site. |

The prefetch only fills the record cache, which is keyed by immutable locator. The response is built
from the linearizable row as before, so a stale row costs a wasted read and cannot change an answer.

## Result

In virtual time, with 20 ms between sites, a 160 KB download from a gateway outside the leader's site
took 63.8 ms without and 42.6 ms with the prefetch (mean of six;
`go test ./internal/object -run Prefetch -v`). It has not been measured on separate machines here.

It costs one more request per GET, within the site and unbatched. So it is used only where it gains:

- only if the gateway's fastest index read and its fastest read from another site's drive both took 5 ms or
  more. A mean would also rise under overload on one machine, and add requests at the worst time. The first
  version looked only at the index, whose batches keep even the minimum above 5 ms on a gateway that is busy
  from its first read on;
- not for HEAD, ranges, parts or revalidations;
- only for a first record of at most 1 MiB, and only while read-ahead memory is free.

## Recent objects: a second peek, at the leader

GET p99 remained at three round trips. A follower learns of a commit with the next append or tick, and readers
favor the newest objects, so the local replica often had no row. The gateway then asks the leader, without
ReadIndex. That answer takes one round trip, and the shard read overlaps the second.

The main job at 1,500 PUT/s on one machine, three alternating runs of 3 s; GET p99 in ms:

| Round trip | Before | After |
| --- | --- | --- |
| 20 ms | 81, 79, 77 | 61, 64, 61 |
| 70 ms | 231, 236, 227 | 162, 348, 162 |

In the run with 348 ms, HEAD p99 was 414 ms and PUT p99 504 ms, so all requests stalled; the cause was not
established. Otherwise a GET now takes as long as a HEAD. The price is one unbatched request to the leader for each
GET of a recent or absent key. A key that was just overwritten still takes three round trips.

## One round trip: not built

The gateway, or a replica in its site, could ask a majority for their terms while the leader answers. If none has a
term above the leader's, no later leader was elected before the read began, so this needs no clock. It would halve the
median, and could bring p99 at 70 ms below 150 ms. From a gateway it costs five messages in place of one, and
messages already limit the index. Through a replica it makes reads wait for that replica's disk, which needs a second kind
of failover. At 20 ms the objective holds with a wide margin, and at 70 ms PUTs miss it anyway.
