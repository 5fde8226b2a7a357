# Voters that resume from snapshots of their memory served old rows

**This bug is fixed, except for a gateway that cannot know better.** See [what remains](#what-remains).

## Found

By the model that built the [asynchronous witnesses](asynchronous-witnesses.md#what-remains).

## Symptom

A resumed majority served without the later writes until it next published its counts to a storage node, even to the gateway that had acknowledged those writes. It went unnoticed for good if its counts had overtaken the former ones by then.

## Cause

A resumed store does not restart, so it asked no witness. And it counted the same numbers as the original.

## Fix

A resumed process can continue only a connection that has carried nothing since the snapshot. Every node therefore sends a *greeting* before its first metadata request on a connection, and before the first after 5 s without one. It holds the node's counters of the recipient's stores.
Before the store serves that request, it compares those counters, and those of the first of its storage nodes that answers. After a contradiction it serves no client, hands off its leaderships, and its peers ask every node. A majority of such stores is contradicted, as before.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Who compares? | The gateway, with each response: it would decode nine counters each time, and can recognize no overtaken count. | The store, once per greeting |
| How does it get the gateway's counters? | By asking: a connection back costs four round trips between sites, also in a failover, and a timeout would serve. | In the greeting, at no round trip |
| What of a connection that was idle since the snapshot? | Nothing, the first plan: a gateway writes to one store, and reads from another. | A greeting after 5 s, by the clock of the machine that was not resumed |
| How is an overtaken count found? | Withhold counts from silent witnesses, as from peers: witnesses also learn them from third parties. A further field: peers of 0.5.0 would pair it with another count. | The low 16 bits of a count are a nonce, and the store keeps the last million. |
| What does a contradicted store do? | Move itself aside: any node could make a majority discard its rows. Refuse for some seconds: a timeout would decide safety. | It refuses clients until it restarts. |
| For which witnesses does it wait? | All: one that has just failed would delay a failover by 2 s. | The first that is no peer, and only if one such survives the loss of a site and a machine |

A false alarm is impossible, because a store reports only a count that it has not issued. The model `TestAsynchronousWitnessContradictsExactlyTheResumedProcesses` has no false report, and misses lost syncs only with equal nonces.

Three mistakes were found on the way. A single contradicted store kept its idle ranges, because only a request starts a hand-off (`TestIdleRangesLeaveAStoreThatRefusesItsClients`). A witness recorded a publication before it answered, and returned only the highest count of a run, so a process that had overtaken erased the evidence. And a `sync.Once` for the check stopped the simulated clock.

## What remains

- **The gateway was resumed too.** It and a majority then exchange the same messages for a read as the originals would have at the snapshot, so the read is served. Only a round trip of every read to a further machine could refuse it, and that one can be resumed as well. A lease does not help, because the clock resumes too.
- **The gateway has seen nothing later, and neither has the witness that answers first.** A witness hears from each store every 9 s. With few machines besides the voters, as in `dev`, the store waits for none.
- **The snapshot is under 5 s old**, and the connection was idle since.

In these cases the voters stop at their next publications that reach a witness, normally within a second. They stay unnoticed only if they overtake their counts and restart before any witness answers, because the nonces are not stored. `TestResumedVotersServeNoReaderWithoutLaterCounters` is expected to fail.

## Test

`TestResumedVotersServeNoReadBeforeTheirNextPublication` failed in all its cases before the fix. It replaces a test of that name that read from a store without any connection, which no resumed process could refuse. `TestGreetingPrecedesTheFirstRequestOfANewOrIdleConnection` and `TestBrokenConnectionsStopNoVoter` cover the rest.
The tests give the witnesses counts that the stores have not issued. No test resumes a real virtual machine.

## Cost

Two more bytes per count, four per counter in a response, and up to 2 MiB per store. A request takes one lookup in a map. The first on a new or idle connection waits for one round trip to the nearest witness, or for 2 s if none answers.
