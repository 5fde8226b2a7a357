// Package node assembles the roles of one process.
//
// Invariants:
//  1. Start never waits for another node, so the nodes of a cluster start in any order.
//  2. A failed drive or store is reported to control and retried; it does not end the process.
//  3. Fault injection exists only if the cluster file has a development table.
//
// # Connections
//
// Control is not on the path of object requests. Every node caches its map, and gateways allocate extents ahead of
// use. Nodes talk over mutual TLS, with one connection per peer and traffic class, so Raft messages never queue
// behind shard bytes.
//
// # Invariants of the system
//
//   - I1. Invariant: Data first, index second, acknowledgment last. Package: object.
//   - I2. Invariant: The shards that are synced on distinct drives decode without any one site and any one more
//     drive. Package: erasure.
//   - I3. Invariant: Stale writers are fenced at the drives, and sealing never drops a stripe that may have been
//     acknowledged. Package: drive, extent/seal.
//   - I4. Invariant: Safety never depends on a clock or a timeout; collection cannot race a late commit. Package:
//     maintenance/gc, index.
//   - I5. Invariant: Bytes are deleted only on proof. Package: maintenance/gc.
//   - I6. Invariant: A key has one owner. Package: replication, index.
//   - I7. Invariant: A mutation takes effect at most once, across retries, leader changes and splits. Package:
//     index.
//   - I8. Invariant: Reads are linearizable. Package: replication, index.
//   - I9. Invariant: Checksums run end to end. Package: extent, drive.
//   - I10. Invariant: A node with an empty or rolled-back disk catches up before it votes or answers. Package:
//     replication.
//   - I11. Invariant: Every voter configuration is 3/3/3 on nine nodes. Package: replication.
//   - I12. Invariant: Deleting a bucket, or filling a disk, loses nothing. Package: index, drive.
//   - I13. Invariant: State belongs to one cluster, and no message destroys the last copy of anything. Package:
//     identity, replication.
//   - I14. Invariant: Damage to one replica causes no wrong answer and no deletion. Package: pebblestore,
//     replication, maintenance/gc.
//   - I15. Invariant: Health is computed from evidence, and unknown is not healthy. Package: health.
//   - I16. Invariant: The index and control can be recovered from the storage tier. Package: maintenance/backup,
//     recovery.
//   - I17. Invariant: Releases roll: a cluster version gates new formats, and a replica stops at a command that it
//     does not know. Package: release, control.
//   - I18. Invariant: Background work ends, or is reported. Package: control/overdue, health.
//   - I20. Invariant: A write's time is final at its one commit. If a read returns a version with a later Date, no
//     later write of the key has that date or an earlier one. Package: index/rangestate, object.
//   - I23. Invariant: No request, rule or step of the clocks removes a version under compliance retention. No
//     drive reveals an object's bytes, its metadata or a secret. A key is on the data drives before it encrypts.
//     Package: index/rangestate, object, encryption.
//   - I24. Invariant: A feed has every committed change once, in its key's order, or an explicit gap. No consumer
//     can delay a write. Package: index/rangestate, feed.
//
// # Package layers
//
// A package imports only from its own layer and those below it; the depguard linter enforces this.
//
// Layer, and packages under internal/:
//   - processes: node, devcluster, testcluster, config, admin, health, dashboard.
//   - interfaces: s3, recovery, http1, bench, history.
//   - objects and maintenance: object, systembucket, jobs, destination, feed, notification, replicator, inventory,
//     lifecycle, maintenance, control.
//   - tiers: index, extent, identity.
//   - mechanisms: replication, pebblestore, drive, placement.
//   - foundations: rpc, pki, release, cluster, encryption, erasure, keyspan, buffer, checksum, fault, flow, tcp,
//     maxprocs, textfile, timing, worker, trace.
//
// The largest ones are divided further:
//
//   - Package: control. Its own job: the protocol between nodes and the control group. Main subpackages: client
//     (on every node), server (replica and leader), state (state machine), schedule (the leader's decisions).
//   - Package: index. Its own job: the client, which routes and retries. Main subpackages: indexserver (one
//     store), rangestate (state machine of one range), splitpolicy.
//   - Package: peerhealth. Its own job: one node's view of slow and failed drives, nodes and sites.
//   - Package: extent. Its own job: the choice of a geometry. Main subpackages: format, writer, reader, seal,
//     packer (repacked extents), archive (recovery extents).
//   - Package: replication. Its own job: the multi-Raft host. Main subpackages: logstore (stored formats);
//     election, proof and liveness (failure detection), all without I/O.
//
// docs/monitoring.md lists the main log messages and metrics.
//
// # Memory
//
// The Go runtime's soft limit is 85% of what remains of memory_limit after 28 MiB for the executable. These are the
// shares of memory_limit:
//
//   - Gateway: 1/4 for object bytes that wait for the cluster, and 1/4 for those that wait for slow clients. 1/16
//     each for listings being read, listings and events being sent, other responses, XML request bodies, the keys of
//     DeleteObjects, and the cache of records. 1/64, at least 10 MB, for the parts that completions read.
//   - Every node holds the bucket configurations. A gateway refuses to add more than 1/16 of what exceeds 96 MiB, at
//     most 32 MiB, plus the reserve of cluster.BucketUsage, but does not count changes in progress.
//   - Storage: 1/4, at most 256 MiB, for the repacker's stripes, and 1/16, at most 48 MiB, for each of its plans, of
//     which there are two from 1 GiB on.
//   - A reader of all slots of a damaged stripe takes up to 128 MiB.
//   - Index: 1/8 for the block cache, and 1/32, at most 256 MiB, for each memtable. Control has 64 MiB and 8 MiB.
package node
