# Overloads of the Raft path

## Problem

`TestGrowingCommitLatencyIsRefused` [collapsed about once in 500 runs](bug-constant-commit-latency-was-an-overload.md), a leader's own
saturated link collapsed its range, and twice the capacity took minutes to recover from. With the
[new stall detector](starved-index-stores.md), that test collapsed in 8 of 8 runs, which made the cause easy to trace.

## Causes

| Queue or rule | Before | Now |
| --- | --- | --- |
| The hand-off of a slow store | Congested followers acknowledge in bursts, which the leader took for its own stalls or latency. Its successor had one of the full links, and eight copies of each entry to send over it. | The limits rise with the latency that the peers report. A store with a backlog waits 0.5 s for those reports. |
| Early failover and hand-offs | A new leader's first appends made it silent or slow too: 14 terms in 6 s. | After three new leaders in 5 s, a group has neither for 10 s, or up to 30 s while its backlog lasts. |
| A leader's unapplied entries | 32 MiB, which is minutes on such a link. A proposal timed out but stayed in the log, and its retry joined it. | What the group has applied in the last 0.3 to 0.8 s. Other commands wait 150 ms (5 s in control), and fail without an effect. |
| A gateway's batches in flight | Up to 1,000 batches of 1 MiB. Retries alone filled the leader's link, and a call without an answer was no sample for the limiter. | Batches of 64 KiB. Slow failures start a window in bytes, and the wait for it counts as queue delay. |
| Appends, entries, envelopes | 1 MiB, 256 KiB, 4 MiB. Only a complete envelope ends a silence. | 32 KiB |
| Probes of a follower | Raft repeated the entries at every heartbeat response. | A repetition has no entries. |

The inbox, the read rounds, the quorum reads and the early messages were already bounded in size and age. The log writer's and the apply
workers' queues are bounded by the unapplied entries. A follower that no quorum needs can still have 8 MiB of each group in flight.

## Each change

The index in virtual time: one range, three gateways, 20 ms between sites, callers that wait 10 s. A burst of 16 s is followed by half of
the capacity for 20 s. The capacity is about 280 PUT/s with rows of 2 KB, on links of 5.6 MB/s for all stores or 620 KB/s for the
followers. The last column has rows of 180 bytes, 600 KB/s for all stores, and 560 PUT/s against a capacity of about 380.

Cells have the PUT/s that committed during the burst, and the seconds until the objective held again; a dash is none within 20 s.
Each is one run, from before the last four corrections under "Wrong guesses". The batches of 64 KiB are in every row.

| | All links, 2× | All links, 10× | Followers' links, 2× | Small rows |
| --- | --- | --- | --- | --- |
| No change | 33, – | 73, – | 5, – | 22, – |
| All changes | 247, 2 | 140, 2 | 238, 10 | 264, 2 |
| Without the leader's window | 104, 10 | 68, 10 | 36, 2 | 30, 18 |
| Without the gateway's window | 106, 18 | 103, – | 224, 4 | 101, 12 |
| Without the hold-down | 164, 12 | 147, 16 | 235, 10 | 13, 12 |
| Without the rule for congested peers | 251, 2 | 153, 6 | 3, – | 314, 4 |
| With appends of 256 KiB and envelopes of 4 MiB | 231, 2 | 188, 2 | 137, 6 | 233, 2 |
| With repeated probes | 241, 2 | 181, 2 | 236, 6 | 52, 8 |

A leader whose link alone is slow hands off within a second, and the range then commits everything that is offered.

## Wrong guesses

- **The election was an early failover.** In every trace of that test, the first one was a hand-off.
- **A window in the leader suffices.** Refused mutations return every 160 ms, and a backlog of some thousands fills the link without any entry.
- **The window can be 0.7 s.** With one large entry and the reply's wait on the link, commits took longer than an attempt. The range applied at
  its full capacity, and nearly all of it was duplicates.
- **Halving the gateway's window at a failure** left a range at 350 ms between sites with 70% of its capacity. The window now loses only the failed bytes.
- **A batch of expired mutations is a fast answer.** It never leaves the gateway, and it opened the window for the whole backlog.
- **A group that has just refused is overloaded, and needs no room for a step.** After a step to 550 ms between sites from an idle range, the window
  then grew too slowly, and `TestConstantCommitLatencyIsNotRefused` refused 37 PUTs. Only a late proposal now removes that room.
- **The latency that a full window keeps constant is no queue.** The gateways learned it as the distance between the sites, and 1 of 20 runs at 350 ms settled at
  1.46 s. A refusal now lowers the constant part, down to the lowest mean so far. Without that floor, and while the whole last attempt of a refused
  mutation counted as delay, 1 of 40 runs fell to 826 PUT/s. The final 52 runs had 869 to 1,151 PUT/s and at most 1.07 s; the test requires 847 and 1.4 s.
- **A new leader deserves a new window.** Each hand-off sent it the gateways' whole backlog at once. And the reported waits varied so much that the limiter
  took them for a shrinking queue, and began after 5 to 9 s instead of 3. At ten times the capacity, 28 runs committed 81 to 224 PUT/s, and five had not
  recovered after 10 s. With an inherited window and delays capped at 600 ms, 28 runs committed 246 to 265 PUT/s, and all recovered. I did not measure the two apart.

## Limits

The gateways admit everything for the first 3 s, which they allow for a split, and then fail most of that backlog. Where all links are equally slow, a burst
still costs three or four elections. A hand-off to a store with a slower link is not reversed. None of this was measured on real TCP.
