# Node authority

## Problem

Any certificate of the cluster's authority had every right for ever. A removed node that kept running served PUTs,
received secrets that were created later, and could create an administrator's key. So could any storage machine.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Where rights are declared | A required argument of `rpc.NewMethod`, so an omission does not compile. Control operations and index mutations have a switch whose default admits no node. | A central table by method number, which a new method can miss. |
| When they are checked | On every request, and before every write of requests: two atomic loads and a map lookup, plus a mutex on control voters. | At the handshake, with a sweep of open connections: a removed node would see only resets, and never learn that it must stop serving. |
| Who grants roles | The certificate, which `tristore init` signs. | The heartbeat is the node's own word. The leader's cluster file would need a restart of control for each new node. An approval command adds a step to every growth. |
| Certificates of 0.2.0 | Keep the registered roles and gain none. They share one ID, so removal withdraws one that control has never seen. | Requiring new certificates for the upgrade. |
| The same name again | Removal withdraws the certificate's ID. `activate` needs a new certificate or `--restore-certificate`. | Deriving authority from the node's state alone: activating the replacement would revive the retired machine. |
| Admin API | Changes need the control role. Other nodes authenticate operators against a SHA-256 of the secret, for profiles and fault injection. | No authentication on those nodes, or secrets on all of them. |

## Failures on the way

- A removed node gets no map, so after a restart it opened no drive and reported none, and `activate` left its drives
  removed. It now reports the IDs in its superblocks, and the leader keeps only those from its heartbeat.
- Blanking the secrets was unsafe: a storage node restarted with the gateway role would have accepted signatures made with
  the empty secret. An update says that it lacks secrets, and a node that needs them refuses it.
- A node that missed an activation would refuse to call the activated node, even as the leader, and so never get the newer
  map. It now fetches the map of the voter that names that leader. This was found by reading.

## Limits

SigV4 is symmetric, so a gateway holds every secret, including administrators'. A storage node can delete shards and
relocate records, which is its job. Replicas trust each other. A node that is cut off or down during a withdrawal
learns of it with its next map.
