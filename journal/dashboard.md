# Dashboard and request trace

## Problem

An operator needs to see 9,000 drives, the load of thousands of index ranges over time, and single slow requests. None of it may cost the PUT path anything, and keys are untrusted text.

## Dashboard

| Decision | Chosen | Not built, and why |
| --- | --- | --- |
| History | In the page, 15 minutes | On the nodes: each would poll every index node all the time, for a page that is rarely open. The cost of the choice is an empty heat map at first. |
| Keys as text | Text nodes only, and Trusted Types with no policy, so that `innerHTML` throws | Escaping in templates fails at the first omission. |
| Drives | One element each, rebuilt only for a changed node | A canvas needs its own hit testing and has no keyboard focus. An update of 9,000 unchanged drives took 18 ms, so it was not needed. |
| Heat map rows | The current ranges; an older sample paints every row that its range covered | Rows by range ID lose the picture of a hot band that divides, which is the purpose of the map. |
| Browser test | The DevTools protocol on a pipe, 160 lines | A driver library adds a large dependency for seven commands. |

A redraw of the heat map with 3,000 ranges and 300 samples took 283 ms (one run, software rendering, an overloaded machine). Large responses are polled less often, so such a page holds fewer samples.

A mistake: the canvas first had 400 pixel rows and was displayed in 200. Scaling drops every other row, so one hot range among thousands could vanish. It now has the displayed height, and ranges that share a pixel row show their maximum.

## Sign-in

The browser's prompt for basic authentication shows no error and has no sign-out.

| Option | Outcome |
| --- | --- |
| A session cookie | Not built. Cookies are not isolated by port, so the S3 listener of the same host would receive it. It also outlives the tab. |
| A token signed with the key | Not built. It would survive a restart, but sign-out could not withdraw it. |
| A random bearer token in the node's memory and the tab's session storage | Chosen. Each request looks the key up again, so a revocation ends the session. Scripts of the page can read the token, so it has read-only rights. A restart signs everybody out. |

## Rates and latencies

Each poll sampled half a second, and missed three of eight one-second bursts. Fourteen buckets gave a p99 of 95 ms for 54 ms. A node now subtracts the reading of an earlier poll, and takes quantiles from a native histogram with buckets of 9%. Classic buckets of that width would add about 130 series per operation and node to every scrape.

One run, 12 nodes on tmpfs, 20 ms between sites, 250 PUT/s: `tristore bench` reported a GET p99 of 55.8 ms over 50 s. Six of seven polls of the API gave 54.9 ms, and one 59.9 ms. Bench's PUT p99 was 178 ms, and the page showed 169 ms at the end.

## Hot prefixes

The first key of a range need not be in the bucket that loads it. The split detector's sample is emptied every 100 ms, so it can hold a single key. Each active range therefore keeps references to 64 written and 64 read keys, at one random number per operation, and prefixes are computed only for a status request.

## Usage per bucket

| Option | Outcome |
| --- | --- |
| Counters in the state machine | Not built. Exact, but every log entry writes one more row on nine stores, and a split, which moves no data, would have to scan the range under its highest load. |
| Deltas from the gateways | Not built. They drift with every crash and unknown outcome. |
| Sums in Pebble's table properties | Not built. They count overwritten and deleted rows until a compaction. |
| The audit | Not built. Its figures are up to 30 days old. |
| Leaders scan changed ranges on request, and cache the sums | Chosen. No mutation does any work, and a cluster that nobody asks scans nothing. |

A request reads one cached message per range and per store that has led it. The scan is paced at 100,000 rows per second and store, so by calculation 25 billion objects on 45 stores take at least 93 minutes. This was not measured at scale. After the run above, both buckets matched a full listing: 12,964 and 1,933 objects.

"Live data" in the capacity card came from the extent table. It was 0 B before the first seal, and 836 kB for a few dozen objects of 1 kB before the collector had measured their padding. The card now uses the buckets' sum.

## Full index drives

A leader that was low on space refused PUTs for good, although eight voters had space. It now transfers its active ranges. That alone would be unsafe: the stores of a cell fill at the same rate, so the last leader with space would exhaust all of its followers, and stop reads too. A range therefore refuses PUTs once a voter is low and fewer than five live ones have space. Up to four followers can still use up their reserve.

## Trace

A ring buffer that is always on would show the past, but every request would pay for it. Capturing for a fixed window per call needs no state, but misses the requests between calls, and rare errors are what a trace is for. So a trace is a session with a lease: the first read starts it, each read renews it, and the gateway filters before it buffers.

`go test ./internal/trace -run '^$' -bench .`, one run on an overloaded AMD EPYC virtual machine: 0.5 ns and no allocation per request without a session; 980 ns and 4 allocations with one, against a floor of 850 us of CPU per PUT.

## Following the runbooks

A static binary ran as an unprivileged user: 12 nodes on loopback, each drive a 96 MiB tmpfs mount. Every object of three recorded runs was read back after a drive replacement, a drain, a site outage, the loss of another site, a rolling restart and a full cluster. What the documents got wrong:

- After deleting 1 GB from a full cluster and lowering `quarantine_period`, as the runbook said, the garbage was still there 100 s later. The first guess was that compaction had no space. In fact the collectable epoch was 5 of 13: idle gateways keep extents open for `extent_max_age`. With that and `collection_interval` lowered too, the space returned in 22 s.
- `aws s3 mb` without a configured region sends the location `aws-global`, which the gateway refused.
- `cp` cannot replace a running binary.
- The maintenance runbook ended the period before the node was known to be up.

## Sessions, sampling and the trace in 0.4.0

### Dashboard

Open `https://ADMIN_ADDRESS` of any node in a browser that trusts the cluster's `ca.crt`, and sign in with the key of an administrator or of a read-only administrator. The page shows the whole cluster, and loads nothing from elsewhere. It needs a browser from 2024 or later.

A session can only read, and belongs to one tab and one node. Closing the tab discards it. It ends at sign-out, after 12 hours, when the node restarts, or when the node learns that its key is revoked. A node keeps its newest 1,000 sessions.

![The dashboard under load, with a failed drive](../docs/images/dashboard.png)

- **Sites and drives.** A square is a drive, filled by its usage. Click a node for its drives' paths, IDs and failures. Above 48 nodes the squares shrink; the filter and *Problems only* bring the names back.
- **Index load.** A row is a range, in key order. A band that divides is a split. Point at a row, tap it, or use the arrow keys for its whole keys.
- **Hot prefixes** are estimated from 64 written and 64 read keys of each range.
- **History.** The charts and the heat map begin at sign-in, survive a reload, and keep 15 minutes. Use Prometheus for longer periods.
- **Rates and latencies** cover every request of about the last 5 s. Quantiles are within 5% of the time that requests spent in the gateway.
- **Capacity** takes the size of the objects from [bucket usage](../docs/operations.md#bucket-usage).
- **Stale data.** If the serving node stops responding, the page turns gray within 4 s, names the node, and links to others.

### Request trace

```sh
tristore admin trace                                        # until Ctrl-C
tristore admin trace --errors --bucket photos --prefix 2027/
tristore admin trace --operation PutObject --slower-than 250ms --for 1m --json
```

Each line is a completed S3 request: time (UTC), request ID, gateway, client, operation, status, duration, bytes, key and error. The gateways apply the filters. Every half second they return up to 1,000 requests each and 10,000 in all; the rest are counted on standard error. Eight traces can run at once. Without a trace, a request costs one atomic load.
