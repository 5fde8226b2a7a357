# Checks for 0.6.0

## The unexplained failures of 0.5.0

[The checks of 0.5.0](checks-0.5.0.md) left these without a proven cause. Everything here ran on four cores.

### A PUT beside three emptied drives

One PUT got `drives_unavailable` 0.6 s after three drives of one site were emptied. At that commit, the check before the commit refused every upload whose stripe had fallen below the durability rule. The promises allow that refusal.
Such records are [now written again](bug-uploads-acknowledged-below-the-rule.md). A test of that case found that [empty objects were still refused](bug-empty-put-was-refused-after-drives-failed.md), which is fixed.

### Writes of a gateway that had been cut off

Seven writes got `lease_expired` from a gateway that had been without control for 19 s. That run had a `writer_lease` of 6 s and epochs of 2 s, so the collector had raised the ranges' floors above the epoch of the gateway's map.
A request that begins before the gateway has the new map carries the old epoch, and the range must reject it: its extent may have been collected. No promise is broken. The gateway was in the failed site, and the refusal has no effect.

`TestGatewayRefusesWritesOnlyBrieflyAfterItsLeaseHasExpired` produces that refusal in virtual time, and requires that it has no effect and that writes succeed 1 s after the partition ends. It passed 50 times under load.
With the simulated network, none of 200 PUTs that began within 5 s after such a partition was refused. Why the real gateway needed 2.9 s to reach control was not established; a site lost power during that time.

### `storage_overloaded` during a rolling restart

A gateway begins to refuse small writes only after an acknowledged record has taken 667 ms, and the estimated queue has exceeded its target for 0.5 s. A restart alone does not come near that.

| Run | Result |
| --- | --- |
| Virtual time, where processors are unlimited: 11 nodes restart in turn at 200 PUT/s | None of 3,073 PUTs failed, and the slowest took 238 ms. |
| `TestRollingRestartFailsNoRequestOnOtherGateways`, unchanged, alone on four cores, once | It passed without any `SlowDown` in 141,666 requests. The cores were 99% busy, and the 99.9th percentile of PUTs was 926 ms. |

The test alone thus saturates four cores, and comes close to the threshold. The failed run shared its cores with three other jobs, so its refusals were those of a real overload, which the promises allow.
