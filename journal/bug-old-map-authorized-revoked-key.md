# A map of any age authorized requests, and peers did not pass on revocations

## Found

A model that tested access rights on real processes. An [earlier entry](bug-cut-off-gateway-kept-revoked-keys.md) had recorded the second half as a limit.

## Symptom

- A gateway resumed from `SIGSTOP`, and executed the deletions of a key that had been revoked 15 s before they were sent.
- A gateway reached only a peer that had a revocation from another peer. It still accepted the key after 90 s.

## Cause

Nothing measured the age of the cached map. After a pause, the queued requests raced with the first heartbeat. The same holds at the end of a
partition: a request is authorized just before it, and its call to the index is repeated until it succeeds.

A node kept the version of its map when it took rights from a peer, and served only the changes up to that version.

## Options

| Option | Verdict |
| --- | --- |
| A lease from control | Rejected: an outage of control would stop all reads. |
| Take the peer's whole map, so that its version rises | Rejected: a peer could add keys, and change the placement on a node that cannot check it. |
| Serve the modified rows of the cached map | Rejected: the relay lacks keys that are newer than its own map, and would omit their revocations. |
| Any answer of a peer confirms the rights | Rejected on paper: the gateways of a site that is cut off would confirm each other until it returns. |
| Ask storage nodes last, and refuse all requests while one has a change from control | Built first. A tester cut all gateways off from control: they confirmed each other, no storage node was asked, and the revoked key worked for the whole 46 s. The refusal also ended when control stopped. |

## Fix

A node records when it sent the last request whose answer brought its rights up to date. `ConfirmRights` precedes each admission and follows each body, and waits while that is over 2 s ago.
At 1.2 s a gateway starts to poll one gateway or control node and one other node in each site, so an election delays no request.

- A peer's answer carries the age of its own check, which the node takes over.
- Answers from another site renew the check, once the node has had contact for 3 s. That keeps reads going while control is down, and gives a node that resumes time to connect.
- Storage and index nodes supply no rights, but announce which keys and buckets have changed. The gateway refuses the requests of those until it has the change, or control refutes it, and serves all others.

The first version counted no answer of a node without a map. An existing test, whose index nodes restart without control, then got `SlowDown`.
It also ended the stream of a listener whose gateway was isolated. The stream now waits, and sends no event meanwhile (`TestListenerOutlastsTheIsolationOfItsGateway`).

The rights from peers are a second map with its own version. The node serves that map, and applies it on top of each older update from control, which could undo a revocation before.

The admin API asks in the same way, but after 2 s the cached map decides, because an isolated node must still report its state. Control checks the key again when it commits a change.

## Tests

`TestPeersPassOnChangesOfRights`, `TestReturningGatewayAcceptsNoRevokedKey` and `TestGatewayRefusesRightsWhoseChangeOnlyStorageNodesHave` fail without the fix.
`TestReadsWaitForNoCheckOfRightsWhileControlIsDown` covers the cost.

## Cost

One reading of the clock at the admission, and one at the end of a body. Without control, each gateway makes up to five small calls per second.
A gateway that reaches no other site answers `SlowDown` after 5 s. The two new fields of `GetCachedMap` are optional, and need no cluster version.

## Limits

A deposed leader answers heartbeats for up to 3 s, which adds to the delay of a revocation. Each relay adds up to 1.2 s.
Gateways that reach another site, but no node that has a change, keep their rights, because that looks like an outage of control.
Gateways do not pass on announcements, so one that resumes without control can serve until the first answer of a storage node.
