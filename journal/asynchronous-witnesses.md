# Witnesses off the commit path

## Problem

Voters and their own data drives were a store's only witnesses in a healthy cluster. [Nine restored index directories](bug-restored-index-directories-served-old-rows.md) of nodes without drives proved each other, beside gateways that had acknowledged later writes.

The [registers](node-witnesses.md) *prove* a store, so each commit must wait for them. A witness that only *contradicts* may lag and may be lost: any counter that it holds was durable, so a crash never lacks it. That is the whole argument that no crash is taken for a restore.

## Options

| Question | Rejected | Chosen |
| --- | --- | --- |
| What does a gateway remember? | The log position of each range: a restored parent cannot compare it with a child's. The counter of the store that answered: see the model. | The counters of that store and of its peers, as the envelopes with their acknowledgments carried them. A counter covers all groups of a store, so splits and moves need no rule. |
| When does it learn them? | A push once a second: the gateway would have seen a write that its evidence lacks. | In every response of the index, in a follower's results, and with every map. It keeps the bytes, and decodes them only when a store asks. |
| What survives a stop of all nodes? | Memory only: stopping the cluster is the natural first step of a restore. All nine witnesses once a second: 18 syncs a second on each machine of a small cluster. | One of three storage machines per site writes the counter each second, in turn, to the witness file that its own stores use. |
| What does a witness keep? | One counter per store: a restored store would overwrite it. | One per run |
| Whom does a restarted store ask? | Only its nine: any gateway can be the only witness. Everyone at every start: 1,000 connections for each restart. | Everyone, but only if a group needs its proof, or it is not current after 10 s. |
| How long does it wait? | A timeout alone: metadata nodes that start first would serve. All nine: one dead machine would stop the cluster. | For 2 s, and for one of its storage nodes in each of two sites. No object is readable with less. |
| What if a witness answers later? | The existing rule, by which a confirmed store forgets its rollback: health stayed `ok`. A stop of each such store: one restored voter is tolerated. | The store records it, and tells its peers. A majority of such voters is contradicted. With fewer, an intact voter has the lost entries, and is contradicted itself. |

A witness never forgets, so a store takes each lost run once, and ignores the runs from before an accepted loss. Without the second rule, storage nodes that had missed `attest --accept-data-loss` stopped the next cold start (`TestAcceptedLossStopsNoLaterRestart`).

## The model

`TestObservedCommitSurvivesEveryRestore` extends the model of the voters to restores of any number of writers, with a running node that has seen the commit.

| That node has the counters of | Scenarios that lose the commit, of 166,400 |
| --- | --- |
| No writer, as before | 16,806 |
| One writer | 16,806: the other copies elect a leader without it |
| Five writers | 0 |

The first row includes the 832 scenarios that [0.5.0 documented](rollback-evidence.md#limits).

## What remains

In each pair, every node that answers has the same memory and the same files in both runs. Run A must be served, so run B is.

| Run A | Run B |
| --- | --- |
| All machines lose power. | All are restored from snapshots of one moment. [Copies of files](bug-copied-files-were-proved.md#back-in-060) differ, unless they were written into the existing inodes. |
| The same, and some machines do not return. | Those are the only ones that saw the later writes and were not restored. When one returns, replicas are contradicted. |
| All voters and gateways lose power. | The same, but a write was acknowledged after the last publication, and the voters are restored from copies between the two. The shards of that write show only that it was attempted. |

Synced records in two sites before each acknowledgment would separate the third pair, at the price of a second round trip between sites for every write.

A majority that resumes from snapshots of its memory does not restart, so it surveys nobody. It [compares the counters of each client](bug-resumed-voters-serve-old-rows.md) instead.

Any node can now stop its groups by inventing a counter, but cannot make a majority discard its rows.
