# A starting node accepted withdrawn certificates

## Found

By a model that reviewed the documented limits.

## Symptom

A restarted node without a control replica answered a removed node until it had received the cluster map. Without control, that lasted indefinitely.
It exposed the recovery extents of a storage node, and the Raft groups of an index node.

## Cause

The withdrawals were only in the map, which such a node does not store.

## Fix

The node keeps a copy of them on each of its drives, and applies the newest until its first map. Refusing every peer until then was rejected,
because a recovery of control reads the drives of nodes without a map.

A node that was down during the withdrawal cannot know of it before it reaches a peer, like one that is cut off.

## Test

`TestStartingNodeRefusesAWithdrawnCertificate`

## Cost

A new file, which 0.3.0 ignores. Each change of a certificate writes it once on every drive.
