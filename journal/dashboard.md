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

## Trace

A ring buffer that is always on would show the past, but every request would pay for it. Capturing for a fixed window per call needs no state, but misses the requests between calls, and rare errors are what a trace is for. So a trace is a session with a lease: the first read starts it, each read renews it, and the gateway filters before it buffers.

`go test ./internal/trace -run '^$' -bench .`, one run on an overloaded AMD EPYC virtual machine: 0.5 ns and no allocation per request without a session; 980 ns and 4 allocations with one, against a floor of 850 us of CPU per PUT.

## Following the runbooks

A static binary ran as an unprivileged user: 12 nodes on loopback, each drive a 96 MiB tmpfs mount. Every object of three recorded runs was read back after a drive replacement, a drain, a site outage, the loss of another site, a rolling restart and a full cluster. What the documents got wrong:

- After deleting 1 GB from a full cluster and lowering `quarantine_period`, as the runbook said, the garbage was still there 100 s later. The first guess was that compaction had no space. In fact the collectable epoch was 5 of 13: idle gateways keep extents open for `extent_max_age`. With that and `collection_interval` lowered too, the space returned in 22 s.
- `aws s3 mb` without a configured region sends the location `aws-global`, which the gateway refused.
- `cp` cannot replace a running binary.
- The maintenance runbook ended the period before the node was known to be up.
