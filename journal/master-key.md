# The master key and the key ring

**Decision.** Control holds the secrets of access keys and the cluster keys under the public part of the active master key. Each `master-key.json` holds all its
predecessors, and nodes read it every second. A cluster key is committed, then stored on the data drives, and only then used. Every recovery merges all stored rings,
and so does a control leader before it adds a key.

The formats and the first table come from commit 261b4f9, which had no handling of forks.

## Problem

`grep` found the root secret on every control node's index drive. Recovery points held the access keys under `root-key.json`, which a rotation replaces.

## Options

They were compared by reasoning, and only the chosen ones were built.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| How does a control leader with a wrong file write? | HPKE: encryption needs only the public part. | AES-GCM under the file's key. That leader must stop the log, or write rows that the right file cannot open. |
| Where is the public part? | In a map entity, removed for nodes without secrets and encrypted in recovery points | In the header. An index node may append to recovery extents, and could then forge an administrator's key. |
| What proves that a node holds a key? | Its heartbeat lists IDs that it computes from the file's keys. | A challenge. Nodes are authenticated, and the threat is a wrong copy. |
| When is the file read? | Every second. A running node keeps an active key that its file has lost, and reports the file. | Only at the start. A rolling restart waits for health, which reports the pending key until the last node. |
| Order of a new key | Commit, archive, mark as usable | Archive, then commit. The archive expires with the next checkpoint, and only a timeout would ensure that this has the key. |
| First key of a new cluster | Active at the bootstrap | After every node's proof. The root secret and the first objects would be in clear text, permanently if one node never starts. |
| How long does an archived ring stay? | Each checkpoint of control archives it again. | Until a checkpoint has the key. `attest --accept-data-loss` ignores checkpoints, and lost a later key. |

## A key that only a discarded history has

If the control voters are restored from copies, control can lose a key without any recovery, while the index keeps its objects. 261b4f9 only kept the collector from deleting that
archive. The restored control then created a second key for the same master key, and the objects stayed unreadable.

| Option | Result |
| --- | --- |
| Read the catalog extents at every election | Complete, but those extents also hold control's whole change log. |
| Read them when the ring lacks a key for the newest master key | Chosen. A control that has lost a key is in that state, and otherwise only a rotation is. The collector's check remains for nodes whose key files were restored too. |
| Derive the cluster key from the master key | Not built. Every history would create the same key, so the archive, both merges and the collector's check could go. The price: `master-key.json` and one index row would decrypt an object without control's state, and a cluster key could never be replaced or destroyed by itself. |

Two mistakes, both found by tests on their first run:

- The leader listed the drives of its node's cached map, which is empty after a restart. An empty list of groups is complete, so it found no key. It now passes its own map.
- Storage nodes were not allowed to call `drive.ReadRecovery`, so a collector with only that role could never have deleted a catalog extent. They can read the same blocks with `drive.Read`, so they now may.

## Simplified

261b4f9 kept former root keys inside `master-key.json`, and reported them in heartbeats. Control already writes a checkpoint when `root-key.json` changes.
It now does the same when the active master key changes, so neither is needed. A damaged file no longer prevents a node's start, because its drives need no key.
