# Cross-checks: no result from one replica

## Problem

Block checksums protect a row only from the moment that they are computed. A row that is damaged in a memtable or in the block cache, or that
is absent or stale, was served until the next audit. Two tests showed it: a GET returned 404 for an acknowledged object, and a leader
acknowledged an `If-None-Match` PUT that the eight other replicas refused. Only reads before a deletion asked a second replica.

Memory fails per machine, so the second replica may be in the same site. A site with a live voter nearly always has two.

## Designs for reads

| Design | Cost of a read | Verdict |
| --- | --- | --- |
| Row checksums | None | They miss absent and stale rows. |
| The gateway compares its peek with the result | None | A peek can lag, and so confirm a false 404. `TestLaggingPeerConfirmsNoLostRow` has that case. |
| The gateway sends two quorum reads to two replicas | A second poll of 8 voters: 2 + 16 messages, 12 of them between sites. Two of a site's three followers lose their deferral. | Safe. A prototype of the GET had p50 32 ms against 30. The two views are at different indexes, so a hot key needs a second mechanism. Every route of the client (leader, relay, other site) needs a second destination. |
| The same, and a read that differs becomes a log entry | Also a commit for each difference | It ends, but needs a leader, and returns the key of a deleted object to the log after its erasure. |
| `TwoSiteReader` for all reads | 2 messages, and a round trip between sites | Safe, but it gives up after eight changes of a hot key. |
| **The serving replica asks a peer in its site for a digest** | 2 messages within the site | Built. The client's routing is unchanged, so relays and sites without replicas need no code. |

Three details make the last design safe and finite.

- **The peer is no older.** It first applies the entry that the serving replica has applied. A follower learns of a commit only with the next entries or
  tick, up to 100 ms later, so it takes the request as proof of the commit. It requires the same history digest, so a flipped index commits nothing.
- **Equal states.** Pausing the serving replica during the exchange would also give equal states, but a slow peer would then delay a leader's writes. So
  it keeps a view after each entry, and only after a first difference. Correct replicas never disagree, so a disagreement needs no threshold.
- **The gateway checks the digest.** Otherwise a key that flips in the serving store reaches both replicas alike. The reads before a deletion had that hole.
