# A gateway that was cut off from control accepted revoked keys

## Found

A model that reviewed the documented limits.

## Symptom

A gateway that reached the index and the drives, but not the control leader, served objects to a revoked key for as long
as the partition lasted. It also kept the former scopes of a key.

## Cause

Key changes arrived only in the responses to heartbeats.

## Fix

After 5 s without a heartbeat, a node reads the map of one reachable gateway or control node per second, each in turn, and adopts its
revocations and scopes. The RPC method exists in 0.3.0. No peer can add or restore a key. The first version asked
nodes of every role, so a compromised storage node could have widened a scope.
The polls also shared a goroutine with the fetch of a large map, which may take 30 minutes. They now have their own.

A lease on the keys was rejected: it would stop all requests in an outage of control. For the same reason, a gateway
keeps its keys if every node that it reaches is cut off too, because it observes the same in both cases.

## Test

`TestKeyChangesReachAGatewayThatIsCutOffFromControl` fails without the fix.
`TestPeerCanRevokeKeysButNotAddOrRestoreThem` covers the merge, and `TestSlowFetchOfTheMapDelaysNoRevocation` the fetch.

## Cost

One call per node and second while control is unreachable.

## Limit

A node keeps its map's version when it learns of a revocation from a peer, so it does not pass it on. On real processes, a gateway that reached only such a node still accepted the key after 60 s.
[A later fix](bug-old-map-authorized-revoked-key.md) removed that limit.
