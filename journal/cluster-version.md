# Cluster version

## Problem

Every change of the node protocol needed a full restart, because the handshake required equal versions. Relaxing it alone
would have been worse: both state machines answered `INVALID` to an unknown command, and protobuf skips unknown fields,
so replicas of two releases would have diverged silently. The next changes (a stripe geometry, RPC methods, Raft
messages) must roll under load.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Numbers | One sequence for the protocol and the cluster; 3 follows protocol 2. | A version per format: operators could not tell which binaries run together. |
| Hello | The old 16-bit field becomes the newest version and the count of older ones. 0.2.0 then reads as "2", and itself logs "version 3, expected 2". | Oldest and newest in one byte each: 0.2.0 would log version 771. A longer hello: a new node would wait for bytes that 0.2.0 never sends. |
| Advance | Automatic, with `hold_cluster_version`. | An explicit command, which is forgotten until the release after next refuses to join. |
| A node that is down | Counts with its last reported binary until it is removed. | Ignoring it would turn its repair into a forced upgrade. |
| Unknown fields | One walk over the encoded bytes against the descriptor, used by the index, control and the host. | Reflection on the decoded message misses rows, which travel as bytes. A version number in each command relies on its author remembering it. |
| A stopped replica | Fails its store, which is reopened every 2 s and never moved aside. | A stopped state per replica: a second failure mechanism, for a case that the gate prevents. |
| A binary that is too old | Its control replica, its store's format or the first heartbeat ends the process. Peers refuse it meanwhile. | A version file in the index directory: gateways and storage nodes have none. |

A leader runs the replicas' own check before it proposes. That also closed a hole: a PUT with an undecodable row was
stored, and the next mutation that read it failed the store.

## Wrong guesses

- The first design refused any peer whose range lacked the cluster version in the local map. A voter that was down during
  an advance has a stale map, and would refuse a newer leader for ever. "Too old" is monotonic and safe on any map; only the
  leader decides "too new".
- The index took every kind from `SPLIT` upward for a range change, so a new kind would not have reached the check.

## Cost

The check of a PUT takes 350 to 540 ns on each replica and does not allocate (`BenchmarkCheckEncodedMutation`, three runs on
a busy AMD EPYC). The leader runs it a second time, and encodes the mutation once more for that.

## Not covered

The rolling test runs one binary that reports different ranges, because no second release exists yet. It proves the
gate, the hold and the refusals, and not that a future change remembers to use the gate.

## The archives of earlier releases in 0.4.0

Each archive in `test/compatibility/testdata` holds the index directories and drives of a 12-node cluster, as one
release wrote them. It has empty, small, multipart, overwritten and deleted objects, an object written during a site
outage in an unsealed extent, an incomplete multipart upload, and two index ranges. Its only access key is a placeholder.
From 0.3.0 on, it also has recovery extents, and a versioned bucket with tags, a lifecycle rule and repacked objects.

`go test ./test/compatibility` starts a cluster on each archive, reads every object with and
without one site, completes the multipart upload, and recovers the metadata from any recovery extents.
An archive is never rewritten. A release that changes a disk format adds one:

```sh
go test ./test/compatibility -run TestCurrentVersion -write-archive testdata/VERSION.tar.zst
scripts/write-release-archive BINARY test/compatibility/testdata/VERSION-processes.tar.zst   # from real processes
```
