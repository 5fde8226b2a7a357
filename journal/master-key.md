# The master key

**Decision.** Recovery points hold access keys under the public part of the active master key, which the map carries. Each
`master-key.json` holds all its predecessors, and nodes read it every 5 s. A recovery that cannot decrypt a row fails.

## Problem

0.3.0 encrypted those rows under the root secret with which each control node had started. After a rotation of the root key, a
recovery dropped every access key, and installed the key of the file even if a dropped row was its revocation.

## Options

They were compared by reasoning; only the chosen ones were built, and no cost was measured. No object request uses this code.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| How does a control leader with a wrong file write? | HPKE: encryption needs only the public part. | AES-GCM under the file's key. That leader must stop the log or write rows that the right file cannot open. |
| Where is the public part? | In a map entity, removed for nodes without secrets and encrypted in recovery points | In the header. An index node may append to recovery extents, and could then forge an administrator's key. |
| What proves that a node holds a key? | Its heartbeat lists IDs that it computes from the file's keys. | A challenge. Nodes are authenticated, and the threat is a wrong copy. |
| When is the file read? | Every 5 s. A running node keeps an active key that its file has lost, and reports the file. | Only at the start. A rolling restart waits for health, which reports the pending key until the last node. Nothing would show a replaced `root-key.json` either. |
| What if no file opens a row? | The recovery fails, and can be repeated. `--discard-unreadable-keys` installs a new random key. | Dropping the rows at once, which makes a forgotten copy a permanent loss. |

Without a master key, 0.3.0 rewrote a checkpoint only if it was older than the leader's process. In a rolling restart, a leader with
the former root key can write one after its successor has started. Each leader now writes its own until a master key is active.
