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
//     maxprocs, timing, worker, trace.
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
// # Logs
//
// Logs go to standard error; --log-format json and --log-level change them. A node waits for the reader of its log
// for at most 0.1 s per second, and continues if that exits. While the output is blocked, it queues 4 MiB of
// lines, drops the later ones, audit lines included, and reports their number afterwards. A crash loses the lines
// that are still queued.
//
//   - Message: S3 request. Level: warn. Written for: A status 500 or an aborted response. request_id is the
//     response's x-amz-request-id.
//   - Message: S3 request. Level: debug. Written for: Every other request.
//   - Message: S3 deletion. Level: info. Written for: Each deleted key or bucket, with the access key ID and the
//     client's address. Behind a proxy, client is the proxy, and forwarded_for is the last address in
//     X-Forwarded-For. Believe it only if client is your proxy.
//   - Message: S3 bucket configuration. Level: info. Written for: Each change of a bucket's versioning state,
//     lifecycle rules or Object Lock, with the new value and the same fields.
//   - Message: S3 object lock. Level: info. Written for: The same for a retention or a legal hold that is set on
//     an existing version.
//   - Message: lifecycle deletion. Level: info. Written for: Each expiry by a lifecycle rule.
//   - Message: admin audit. Level: info. Written for: Every admin request that asks for a change, successful or
//     not, on the node that served it: the caller's access key ID or admin_certificate, its address, the request,
//     and the response or error, without secrets. request_id is the response's X-Request-Id.
//   - Message: admin sign-in failed. Level: warn. Written for: An admin request with wrong credentials, or with
//     credentials in clear text: the client's address, the reason, and the access key ID if it exists.
//   - Message: record is undecodable, stripes are undecodable. Level: error. Written for: A stripe that repair
//     cannot restore. No object need refer to it.
//   - Message: shard was rebuilt without its undecodable stripes. Level: warning. Written for: The rebuild of that
//     shard has ended. The next scrub retries those stripes.
//   - Message: files of a former slot were deleted early for a rebuild. Level: info. Written for: A rebuild needed
//     their space before the end of quarantine_period.
//   - Message: objects are unrecoverable. Level: error. Written for: The collector has found that objects refer to
//     such a stripe.
//   - Message: too few witnesses answer. Level: error. Written for: The store waits for the nodes in
//     witness_node_ids.
//   - Message: an operator attested the stores. Level: warn. Written for: tristore admin attest.
//
// # Metrics
//
// These are the main ones, apart from those of replication; /metrics describes all. Only the control leader
// exports the first table; it refreshes the first four rows about every 5 s.
//
//   - Metric: tristore_cluster_findings. Labels: id, severity. Meaning: Components that a finding affects; 0 while
//     it is absent.
//
//   - Metric: tristore_cluster_live_voters. Labels: store. Meaning: The fewest live voters of any group; 0 if one
//     has no leader.
//
//   - Metric: tristore_cluster_node_maintenance. Labels: node, admin_address. Meaning: 1 during a maintenance
//     period. The alert rules match admin_address with instance.
//
//   - Metric: tristore_cluster_minimum_margin. Meaning: Further drive losses that the weakest extent survives.
//
//   - Metric: tristore_cluster_writable_groups. Meaning: Placement groups that can take new extents.
//
//   - Metric: tristore_cluster_repair_backlog_bytes. Meaning: Shard bytes known to be missing.
//
//   - Metric: tristore_cluster_repack_backlog_bytes. Meaning: Object bytes that await repacking, compaction or
//     re-encoding. Up to two repack_ages of uploads are normal.
//
//   - Metric: tristore_cluster_nodes_down, tristore_cluster_site_dark. Labels: site. Meaning: Silent nodes outside
//     maintenance; 1 if more than half of all nodes are silent.
//
//   - Metric: tristore_cluster_drives. Labels: state, full. Meaning: Drives.
//
//   - Metric: tristore_cluster_capacity_bytes, tristore_cluster_available_bytes. Labels: site. Meaning: Space of
//     the online drives.
//
//   - Metric: tristore_s3_requests_total. Labels: operation, status. Meaning: Requests; the status aborted is a
//     failure after the headers.
//
//   - Metric: tristore_s3_refusals_total. Labels: reason. Meaning: Requests answered with SlowDown.
//
//   - Metric: tristore_flow_queue_delay_seconds. Labels: resource. Meaning: Histogram of the delays that define
//     overload.
//
//   - Metric: tristore_flow_decisions_total. Labels: resource, decision. Meaning: overload: one began; refuse: at
//     admission; expire: admitted work failed; pace: a stripe or an index batch was slowed; pace_body: a large
//     body was; deny_hedge.
//
//   - Metric: tristore_s3_request_duration_seconds. Labels: operation. Meaning: Latency histogram, without
//     responses with status 503. It also has native buckets, 9% wide; if you scrape those, set
//     always_scrape_classic_histograms for the alert rules.
//
//   - Metric: tristore_upload_stage_seconds, tristore_slow_upload_stage_seconds_total. Labels: stage. Meaning:
//     Histogram of the stages of uploads below 1 MiB; the stages' time in those that took over 250 ms.
//
//   - Metric: tristore_s3_received_bytes_total, tristore_s3_sent_bytes_total. Meaning: Body bytes.
//
//   - Metric: tristore_s3_active_requests, tristore_s3_connections. Meaning: Requests in progress, open
//     connections.
//
//   - Metric: tristore_clock_offset_seconds, tristore_cluster_time_known. Meaning: The node's wall clock minus the
//     cluster time; 1 once the node has received that time.
//
//   - Metric: tristore_control_leader, tristore_control_connected. Meaning: 1 on the leader; 1 if the last
//     heartbeat reached it.
//
//   - Metric: tristore_s3_certificate_expiry_timestamp_seconds. Meaning: When the S3 certificate in use expires.
//
//   - Metric: tristore_build_info. Labels: release, oldest_version, newest_version. Meaning: 1; the labels
//     describe the binary.
//
//   - Metric: tristore_cluster_version. Meaning: The cluster version in the node's map.
//
//   - Metric: tristore_extent_stripe_seconds. Labels: origin, class. Meaning: Histogram of the time to make a
//     stripe durable.
//
//   - Metric: tristore_extent_failovers_total. Labels: origin, class. Meaning: Extents abandoned after a failed
//     write.
//
//   - Metric: tristore_extent_shard_reads_total, tristore_extent_shard_read_bytes_total. Labels: origin, class.
//     Meaning: Drive requests of reads, and their bytes, with decoding and hedging.
//
//   - Metric: tristore_extent_degraded_reads_total, tristore_extent_failed_reads_total. Labels: origin, class.
//     Meaning: Reads decoded from parity; reads that could not be.
//
//   - Metric: tristore_drive_write_seconds. Meaning: Histogram of the time to write and sync.
//
//   - Metric: tristore_drive_bytes_total. Labels: direction, class. Meaning: Shard file I/O.
//
//   - Metric: tristore_drive_corrupt_reads_total, tristore_drive_failures_total. Meaning: Corrupt reads, failed
//     drives.
//
//   - Metric: tristore_index_admitted_mutations_total, tristore_index_refused_mutations_total. Meaning: Index
//     writes; those refused for load or space.
//
//   - Metric: tristore_index_splits_total. Labels: reason. Meaning: Splits; absent before the first.
//
//   - Metric: tristore_index_obstructed_ranges. Meaning: Ranges that need a split and cannot split.
//
//   - Metric: tristore_index_size_bytes. Meaning: Size of the node's index store.
//
//   - Metric: tristore_repair_written_bytes_total, tristore_repair_inter_site_bytes_total. Meaning: Bytes rebuilt
//     or copied; bytes read from other sites for that.
//
//   - Metric: tristore_scrub_verified_bytes_total, tristore_scrub_damaged_shards_total. Meaning: Bytes scrubbed;
//     shards queued for repair.
//
//   - Metric: tristore_scrub_inconsistent_stripes_total. Meaning: Stripes with wrongly computed parity. Their
//     extents are rewritten; check the memory of the gateways.
//
//   - Metric: tristore_scrub_lost_records. Meaning: Records that cannot be decoded.
//
//   - Metric: tristore_gc_deleted_extents_total, tristore_gc_rewritten_bytes_total,
//     tristore_gc_name_table_bytes_total. Meaning: Collection, repacking for any reason, and the name tables of
//     repacking and erasure.
//
//   - Metric: tristore_gc_unverified_outputs_total. Meaning: Repacked extents that were abandoned because reading
//     them back failed. The log has the cause.
//
//   - Metric: tristore_gc_lifecycle_examined_versions_total, tristore_gc_lifecycle_expirations_total. Meaning:
//     Lifecycle rules.
//
//   - Metric: tristore_gc_dangling_entries_total. Meaning: Index entries that address no stored record.
//
//   - Metric: tristore_gc_restored_extents_total. Meaning: Extents found referenced at the end of their
//     quarantine.
//
//   - Metric: tristore_backup_log_bytes_total, tristore_backup_checkpoint_bytes_total,
//     tristore_backup_checkpoints_total, tristore_backup_failures_total. Labels: store. Meaning: The copy of the
//     metadata on the data drives.
//
//   - Metric: tristore_cluster_jobs. Meaning: Feeds, notifications, replications and inventories. The control
//     leader also exports the gauges lag_seconds, failing, failed_keys and progress of each, under the prefix
//     "tristore\_job\_".
//
//   - Metric: tristore_index_damaged_commands_total. Meaning: Writes that were damaged in memory before their
//     commit, and were repeated. Check the memory of this node.
//
//   - Metric: tristore_index_replica_disagreements_total, tristore_control_replica_disagreements_total. Meaning:
//     Times that two replicas had different results for the same state.
//
//   - Metric: tristore_rpc_link_wait_seconds_total. Labels: priority, direction. Meaning: Time that large objects
//     and background work waited for the link.
//
//   - Metric: tristore_rpc_connection_failures_total, tristore_rpc_handshake_failures_total. Meaning: Lost node
//     connections; refused certificates or versions.
package node
