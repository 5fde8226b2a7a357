# Restored index directories served old rows

## Found
By a model that tested the index on real processes.

## Symptom
The nine metadata nodes had no data drives, as in every large cluster. Their index directories were restored from copies of one moment, while gateways and storage nodes kept running.
Overwrites were reverted, deleted keys returned, new keys gave 404, and health was `ok`. The manual said that such a restore is detected.

## Cause
Outside the index directories, only a node's own data drives held its sync counter. The nine copies agreed, and so proved each other.

## Fix
Every node is now [a witness of the counters that it sees](asynchronous-witnesses.md), and a store asks all nodes before its voters may prove it. An attestation waits for the first round of answers too.
Health names the restored nodes and the runbook, also without a control quorum.

Three helpers of other tests produced a fork by a false attestation, which the witnesses now refuse. They erase the witness files first. The test of control's own check for later extents runs at cluster version 6, where that check is the only one.

## Test
`test/correctness/replicas/restored_metadata_test.go` restores the metadata nodes beside running nodes, with a restart of all nodes, before the other nodes start, from before a split, and directly after a write that only one gateway has seen.

## Cost
- Cluster version 7: one method, and a field of about 250 bytes in each response of the index and each map. No commit waits for anything new.
- One call and one sync of a data drive per store and second.
- After a restart of many voters, one call to every node, and up to 2 s for those that are silent. The groups also wait for a storage node in each of two sites.
