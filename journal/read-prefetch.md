# Overlapping a GET's index read with its shard read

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

- only if the fastest index read that the gateway has seen took 5 ms or more. The mean would also
  rise under overload on one machine, and add requests at the worst time;
- not for HEAD, ranges, parts or revalidations;
- only for a first record of at most 1 MiB, and only while read-ahead memory is free.
