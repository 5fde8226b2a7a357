# Hedged index reads, and the extra round trip of GETs

## Problem

A read waited 140 ms before it left a stalled store. And on 42 nodes with every role, GET p50 rose from 35 to 53 ms between 270 and 380 PUT/s per gateway, although nothing was saturated.

## The extra round trip

A store served at most 3,000 quorum reads a second, and each gateway estimated that rate as its own times the number of gateways that the map has in its site. With 14 per site, one gateway
reached the limit at 214 reads a second, also when the other 13 were idle. At 0.69 other requests per PUT, that is 310 PUT/s. All its reads then went to the leader, which from two of three sites is a second round trip.
`TestManyGatewaysReadLocally` fails with the limit.

The limit is deleted. Only lateness moves reads off a store now, and that measures the store itself.

## Hedges

A read that has taken twice the average, and at least 15 ms more, is also sent to another replica in the site, and then to one in another site. Every replica's answer is linearizable and
cross-checked, and the gateway verifies its digest, so the first one counts. Hedges replace the separate rules for a silent leader and for a silent site.

The following figures were measured on the tree of commit 261b4f9, which had no cross-checks. In virtual time, with one store of each site starved, hedges cut the p99 of a read from 66 to 44 ms.
With 156 gateways in the map and a third of the stores starved, deleting the limit cut the mean read from 46 to 31 ms, and gateways' packets per PUT from 1.71 to 1.12.

An overload makes every read late, and each hedge is a message of its own. In `TestColdStepFromManyGateways`, with 432 gateways:

| Rule | Hedges | Recovery, s |
| --- | --- | --- |
| A budget per gateway | 24,400; 25,300 | 2.9 to 3.0 |
| No hedges | 0 | 1.5; 1.5 |
| None while the gateway paces its batches | 17,700 | 2.8 |
| A burst divided among the gateways | 15,600 | 2.5 |
| **Also at most 100 a second per store, divided among the gateways** | not counted | 1.6; 1.6; 1.6 |

Pacing was expected to be a sufficient signal. It needs two slow answers in sequence, and by then most hedges have been sent.
