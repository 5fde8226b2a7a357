# A slow site was worse than a dead one

## Problem

In the cluster of [the link overload](link-overload.md), one site receives 12 Mbit/s, half of what 32 PUT/s send it. Every stripe needs that site, and only silence excluded one.
PUT p99 was 8.5 s with 34 of 986 failed, and health named only pending repair.

## Decision

Each gateway judges its small reads and its small appends separately. A request is delayed if it exceeds its site's lowest latency by 80 ms and by three round trips.
A site is slow when most of its requests have been delayed for 0.6 s, **while under a fifth are in both others.** Geometries with that site then rank behind the two-site ones, and reads use the triple.
They stay usable, so the loss of another site needs no new verdict. The durability rule is not involved. Heartbeats carry the verdict to the finding `SITE_SLOW`.

- An avoided link is idle and looks healthy, so small probes prove nothing. The verdict expires after 15 s, and lasts twice as long each time, up to 8 minutes. Clients pay for each retry with about a second of delay.
- Two sites need 1.8 to 3 times the bandwidth, and nobody knows beforehand whether they have it. If one of them becomes congested, the verdict is withdrawn, and none is made until it would have expired.
- Large objects are no evidence. Their window fills the narrowest link of any cluster. They also delay the small requests behind them, which [caused false verdicts](link-overload.md#large-objects-on-such-links), so a first verdict beside them needs 4 s.

| One run each, from 10 to 40 s | PUTs | Late | PUT p99, ms | GET p99, ms |
| --- | --- | --- | --- | --- |
| Before | 952 of 986 | 272 | 8,520 | 248 |
| With the verdict and the link window | 932 of 932 | 26 | 860 | 67 |

Not built: probing with padding at the rate of the writes, which would spare clients the retries. All gateways would have to probe together to load the link as their writes do.
