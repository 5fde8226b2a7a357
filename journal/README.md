# Journal

One entry per design decision, with the options that were tried, their figures and the failures. Figures describe the commit at which they were taken.
A section whose title says "in 0.4.0" has that release's rules and thresholds in more detail than [the manual](../README.md#documentation).

## Object data

- [commit-order](commit-order.md): Data first, then one index row. Epochs, not intent rows, make collection safe.
- [stripe-batching](stripe-batching.md): A stripe closes when it has most of the concurrent uploads, or after a bounded interval.
- [sealing](sealing.md): A seal fences the drives, and drops only stripes that are proved unacknowledged.
- [code-width](code-width.md): The ingest code follows the drive count: 6+6, 12+12 or 18+18.
- [erasure-codec](erasure-codec.md): Encoding uses tiles of the library's kernels over whole shards.
- [local-parity](local-parity.md): Any two shards of a triple give the third, so a degraded read costs two units.
- [placement](placement.md): One greedy function assigns slots. Groups have unequal sizes, so that drives can be evened out.
- [shard-file-io](shard-file-io.md): Appends use direct I/O, through one queue per file that also orders fences.
- [hard-disks](hard-disks.md): The write path stays the same on hard disks.
- [encryption](encryption.md): The gateway encrypts each object under its own data key, which only its row holds.
- [master-key](master-key.md): The key file holds all its predecessors, and a recovery that cannot decrypt fails.
- [last-shard](last-shard.md): A retry of an ambiguous mutation is admitted despite the range's write limit.

## Replication

- [nine-voters](nine-voters.md): Every group has three voters per site, and changes only by swaps inside a site.
- [raft-batching](raft-batching.md): One event loop per store shares messages and syncs among its groups, in paced rounds.
- [leader-sync](leader-sync.md): A commit needs the syncs of any five voters, not the leader's.
- [quorum-reads](quorum-reads.md): A replica serves a read once the logs of a majority are prefixes of its own.
- [failover-time](failover-time.md): Followers ping a silent busy leader, and elect another only if a majority agrees.
- [starved-index-stores](starved-index-stores.md): Each store measures its own stalls and hands off its busy ranges. Gateways hedge late reads.
- [restart-protocol](restart-protocol.md): An election needs six proved voters, or five confirmed ones.
- [rollback-evidence](rollback-evidence.md): Peers and data drives witness each store's sync counter.
- [replica-verification](replica-verification.md): A ledger and a hash chain verify a restarted replica without a scan.
- [store-recovery](store-recovery.md): A damaged store is moved aside and refilled.
- [replica-states](replica-states.md): One table defines a replica's states, permissions and transitions.

## Index

- [index-commit-path](index-commit-path.md): Followers read nothing for an unversioned PUT, and each log entry writes one row of results.
- [range-directory](range-directory.md): The stores are the directory of ranges; control has none.
- [range-splits](range-splits.md): A leader splits a hot range several ways, at quantiles of sampled keys.
- [index-congestion](index-congestion.md): Gateways limit and pace their batches to each store, and relay around a failed link.
- [many-gateways](many-gateways.md): All stores serve quorum reads, at any rate and with any number of gateways.
- [large-index](large-index.md): A PUT on a large store reads nothing while the bloom filters fit the cache.
- [hot-key](hot-key.md): A store flushes early when reads skip many old versions.
- [versioning](versioning.md): The object row stays the current version, and the history has its own span.
- [object-lock](object-lock.md): The range checks the lock when it applies a deletion.

## Control and security

- [control](control.md): One generic command changes the map. Liveness is not replicated, and the map spreads through peers.
- [cluster-identity](cluster-identity.md): Every directory records its cluster, and a foreign one is refused unchanged.
- [cluster-time](cluster-time.md): Time is the median of the three sites' median clocks.
- [cluster-version](cluster-version.md): One version number gates the protocol and all formats.
- [connection-storms](connection-storms.md): Work that all nodes would start at once backs off or is staggered.
- [node-authority](node-authority.md): Each method declares the roles that may call it, and certificates can be withdrawn.
- [admin-certificate](admin-certificate.md): Only the admin certificate can shorten the periods that protect data.
- [node-encryption](node-encryption.md): Nodes use `crypto/tls`, with no custom record layer.

## Repair, collection and erasure

- [rebuild-order](rebuild-order.md): A rebuild reads its triple, and background work has one order.
- [repair](repair.md): A group's maintainer orders rebuilds by margin, and the destination pulls.
- [repair-pacing](repair-pacing.md): Repair once had a fixed eighth of a link; the link scheduler has replaced that.
- [shared-source-reads](shared-source-reads.md): A rebuild that needs `k` sources yields all missing shards of its site from the same reads.
- [scrubbing](scrubbing.md): Drives verify their own blocks, and parity is checked without sending all blocks between sites.
- [deletion-proofs](deletion-proofs.md): A replica in another site repeats every read on which a deletion rests.
- [collection-at-scale](collection-at-scale.md): Every read of the collector is bounded, and undecodable extents share one scan.
- [collection-progress](collection-progress.md): A partial fault stops only the collection that depends on it.
- [slow-uploads](slow-uploads.md): Control renews the epoch of a slow upload's extents.
- [repacking](repacking.md): Settled records are copied into full extents with a wider code.
- [repacking-latency](repacking-latency.md): Repacking has a limited share of the link; multipart uploads cause most of the tail.
- [erasure-period](erasure-period.md): Each extent and store records a time before which it holds no deleted object.
- [name-tables](name-tables.md): The keys of repacked, encrypted records are in a table that erasure replaces alone.
- [overdue-work](overdue-work.md): The control leader compares the age of each extent's state with a bound.

## Recovery

- [metadata-recovery](metadata-recovery.md): Checkpoints and row changes are stored in extents that can be found without control.
- [change-log](change-log.md): Every replica stores its changes until they are archived, after two sites agree on them.
- [incarnations](incarnations.md): `recover` and `attest --accept-data-loss` both start a new incarnation.
- [undelete-log](undelete-log.md): The log has each deleted row's last value.
- [undelete-selection](undelete-selection.md): The last deletion of a version decides whether it returns.

## Flow control and latency

- [flow-control](flow-control.md): One limiter, driven by queue delay, admits work to each resource.
- [link-scheduler](link-scheduler.md): Large and background transfers wait for a window that follows the link's queue delay.
- [slow-clients](slow-clients.md): Slow transfers return memory, and share a fixed part of it.
- [slow-drives](slow-drives.md): Write windows follow the throughput, and hedging stops while all drives are slow.
- [videos-in-an-overload](videos-in-an-overload.md): Large uploads are refused while small ones are.
- [peer-health](peer-health.md): Each node keeps one view of the health of drives, storage machines and sites.
- [site-outage](site-outage.md): A gateway judges a site as a whole, and reads and writes without a silent one.
- [put-tail](put-tail.md): Gateways export the stages of an upload, which locate the tail.
- [admission](admission.md): Superseded by [flow-control](flow-control.md).
- [bulk-pacing](bulk-pacing.md): Superseded by [link-scheduler](link-scheduler.md).
- [stripe-sharing](stripe-sharing.md): Superseded by [link-scheduler](link-scheduler.md).

## Processor time

- [transport](transport.md): One TLS connection per peer and lane, with a write buffer beneath TLS.
- [http-server](http-server.md): The gateway has its own strict HTTP/1.1 server.
- [md5](md5.md): With AVX2, one worker hashes eight uploads of any size together; otherwise `crypto/md5` does.
- [wake-ups](wake-ups.md): Shard writes use the kernel's asynchronous I/O, and sockets raw system calls.
- [gateway-cpu](gateway-cpu.md): Bodies are read in large pieces, and uploads hashed together.
- [units-per-put](units-per-put.md): Large records fill small stripes, and control balances the writers over machines.
- [fixed-cost](fixed-cost.md): No change lowered the cost per PUT measurably; units and wake-ups dominate it.
- [processor-count](processor-count.md): A development node gets an equal share of the processors, and at least four.
- [read-path](read-path.md): The profile of each kind of read, and the changes that were kept.
- [read-prefetch](read-prefetch.md): A GET reads its first record while the index confirms the row.
- [s3-operations](s3-operations.md): Each operation is timed in round trips, which exposes needless ones.
- [operation-throughput](operation-throughput.md): The causes of eight operations that were slower in 0.3.0, and their fixes.
- [photo-put-regression](photo-put-regression.md): Queued writes are sorted by block. The gap to 0.2.0 is only partly closed.

## Operation

- [health-evidence](health-evidence.md): Health and the guards count only the voters that prove to be live.
- [readiness](readiness.md): Readiness rests on background probes of other nodes.
- [dashboard](dashboard.md): The page keeps its own history, and renders keys only as text.
- [runbooks](runbooks.md): Runbooks are checked by following them command by command.
- [empty-selectors-and-unresponsive-listeners](empty-selectors-and-unresponsive-listeners.md): An empty selector is refused, and `tristore admin` skips a paused node.

## Testing

- [history-checker](history-checker.md): Unique values allow an exact check of linearizability in O(n log n).
- [load-generator](load-generator.md): The benchmark has its own HTTP client, and an open loop.
- [simulation](simulation.md): Real nodes run in virtual time, on a simulated network and disks.
- [real-process-faults](real-process-faults.md): Temporary faults are unlimited, and permanent damage stays within a site plus a drive.
- [fault-check](fault-check.md): The promises are checked on separate machines, from the clients' histories.
- [code-review](code-review.md): Findings of reviews against the invariants and the libraries' sources.
- [race-detector](race-detector.md): Each test runs under the race detector in its own process, on one processor.
- [starvation-benchmark](starvation-benchmark.md): Real processes and virtual time share one schedule of stalls.

## Measurements

- [baseline](baseline.md): Release 0.1.0, against which later ones are compared.
- [single-machine-roofline](single-machine-roofline.md): The limits of one machine and its disk.
- [performance-0.2.0](performance-0.2.0.md): Release 0.2.0 on one machine.
- [performance-0.3.0](performance-0.3.0.md): Release 0.3.0 on one machine, against 0.2.0 and other stores.
- [performance-0.4.0](performance-0.4.0.md): Release 0.4.0 on one machine, against 0.3.0 and 0.1.0.
- [reference-cluster](reference-cluster.md): The division of 204 cores among the roles, 0.4.0 against 0.3.0 on them, and its run at full size.
- [scale-out](scale-out.md): Runs on up to 1,000 machines.
- [scale-0.3.0](scale-0.3.0.md): Releases 0.2.0 and 0.3.0 on separate machines, and at size.
- [soak](soak.md): What holds memory, descriptors and WALs, and their bounds.
