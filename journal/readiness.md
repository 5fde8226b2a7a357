# Readiness and the drain

## Problem

`/readyz` stayed 200 on a gateway that was cut off, so a load balancer never failed over. SIGTERM closed the listener at the
instant that readiness failed. The opposite error is worse: a check that fails on every gateway turns a partial outage into a total one.

## What readiness rests on

Only the last option was built.

| Option | Outcome |
| --- | --- |
| Heartbeats to control | Fails everywhere when control is down, although objects are still served. |
| The error rate of requests, or a test read | Fails everywhere for one lost range or under overload. A gateway without traffic has no error rate, and never returns. |
| The transport's reachability hints | An idle gateway sends nothing, so it learns nothing. |
| Background probes | Constant traffic from every gateway, also where nothing reads the result. |
| A probe per check, shared for 500 ms | Chosen. It passes when five index or storage nodes answer, counting at most three per site. |

- "Two sites answer" was the first rule. It accepts a gateway that reaches one remote node. "Two nodes in each of two sites" rejects
  all gateways when a range survives on 3 + 1 + 1 voters. Five with at most three per site is a necessary condition for any quorum.
- The first version skipped nodes that the transport suspects. A silent data connection raises that suspicion too, so overload could
  have failed the probe. Suspected nodes are now only tried last.
- A gateway that reaches everything but control runs out of extents. It cannot tell that from an outage of control, but its peers can: one
  that reaches control, and whose map shows the gateway as down, says so. This takes `node_down_timeout` and not 3 s.
- A wrong clock no longer matters: with cluster time, a gateway that is 2 h ahead serves PUTs, and stays ready.

## The drain

A delay that depends on recent checks would guess whether a load balancer exists. It is a fixed 5 s after SIGTERM. SIGINT skips it,
which keeps Ctrl-C, `tristore dev` and the tests quick.

HAProxy could hide the close by retrying requests that got no response. A repeated PUT or DELETE is a new mutation, though, and
could undo another client's write, so the configuration retries only failed connections.

## Measurement

`go test -tags haproxy ./test/loadbalancer`, with HAProxy 2.6.12, 12 processes, 20 ms between sites, and 24 clients that never retry.
A rolling restart of all nodes failed none of 20,247 requests. A site that was cut off left the rotation after 2.2 s.

Without the delay, the same restart gave 503s: nodes returned before a check had failed, so the test went on to the next ones at once. With 2 s between
four such restarts, HAProxy's retries of failed connections hid all of them. The delay thus closes a narrow race, and serves balancers that do not retry.

## Drives and addresses

The compatibility test of an archive from real processes sometimes failed with `drives_unavailable`. Wrong guess: that nodes were
ready before their drives opened. They were, but the test still failed once readiness waited for the drives. The archive's map has other
addresses than the test cluster, and nodes were ready before control had recorded the new ones. Readiness now waits for that too.
Other nodes get an address with their next heartbeat, so the test refreshes their maps. It then passed 40 of 40 runs.

## Readiness and shutdown in 0.4.0

### Load balancers

Any gateway serves any request. [`deploy/haproxy.cfg`](../deploy/haproxy.cfg) balances over the gateways of one site, and fails over to
the other sites when none is ready. `go test -tags haproxy ./test/loadbalancer` checks with that file that a rolling restart
fails no request, and that a site that is cut off leaves the rotation within 5 s.

With another load balancer, check `/readyz` on the `admin_address` every second, with a timeout of at least 2 s.

| Condition | `/readyz` of a gateway |
| --- | --- |
| It is starting or stopping, or was removed | 503 |
| It or its site is cut off: fewer than five index or storage nodes answer, counting at most three per site | 503 within 3 s |
| Control is up, but this gateway cannot reach it | 503 after `node_down_timeout` |
| Control is down, a range is lost, the cluster is overloaded, or the gateway's clock is wrong | 200 |

A proxy must forward the path and every signed header, including `Host`, unchanged. It must not repeat a PUT or DELETE that may
have reached a gateway. A response with `X-Tristore-Body-Unread` precedes the request's body; a proxy that then closes the
client's connection must send `Connection: close`. nginx needs three settings in its `server` block:

```nginx
proxy_set_header Host $http_host;   # otherwise every signature is wrong
client_max_body_size 0;             # otherwise bodies above 1 MiB get 413
ignore_invalid_headers off;         # otherwise metadata names with "_" or "." are dropped
```

### Stopping and restarting

On SIGTERM a node fails `/readyz`, and a gateway keeps serving for `--drain-delay` (5 s), which must exceed the time that your load
balancers need to notice. SIGINT skips that delay. The node then stops accepting S3 requests, waits up to `--drain-timeout` (30 s) for those in
progress, seals its extents and transfers its leaderships. Requests on other gateways do not fail.
If a slow or hung disk keeps the node from closing within 10 s after the drain, it exits with status 1
without waiting for that disk. The kernel can still delay the exit of a thread in uninterruptible I/O.
SIGKILL or a power loss loses nothing that was acknowledged.

Operations has the runbooks for a [rolling restart](../docs/operations.md#upgrade), and for [adding](../docs/operations.md#add-machines-or-drives)
and [retiring](../docs/operations.md#retire-a-machine) machines.
