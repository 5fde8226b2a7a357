# Review of the safety-critical code

A reader who wrote none of it compared the code with the promises and invariants, and with the source of its
libraries. It covered `extent`, `erasure`, `drive`, `gc`, `repair`, `scrub`, `control`, `index` (without `splitpolicy`),
`replication`, `object`, `rpc`, `s3` and `http1`, but not `admin`, `node`, `pki` or `placement`. It was a reading, not a
proof. Each defect below has a test that failed before its fix.

## Defects

| Defect | Evidence | Fix |
| --- | --- | --- |
| A recovery seal took a failed drive for one that never returns, but a drive is also failed while it is unmounted. If the group's generation was already fenced and no answering drive had a stripe's header, the seal ended before acknowledged stripes, and trimming or collection would then delete them. It needs far more than a site plus a drive to fail. | A two-site extent with its 8 drives failed was sealed at 0 blocks. | Without a header, the seal waits until those drives return, are replaced or are removed. |
| A PUT that failed after its body arrived (wrong checksum, timeout) returned its memory reservation, while its records stayed in the writer's queue. The queue had no bound, and delayed live requests with bytes that nothing would refer to. | 200 abandoned records of 512 KiB left 88 MB queued. | Releasing an upload removes its queued records, and a failover does not queue them again. |
| CORS documents are in the cluster map, and a starting node receives the map in one message of at most 64 MiB. One owner with about 1,000 documents of 64 KiB would keep every restarted node from loading it. Entries of deleted buckets accumulate too. | The state machine accepted a map of 68 MB. | All buckets together are limited to 32 MiB. A deletion is never refused. |
| `xml.Decoder.Skip` has no depth limit, and holds memory for every open element. A gateway admits 16 bodies of 4 MiB at once. | One body of opening tags allocated 256 MiB, with 118 MiB in the heap. | Nesting is limited to 32. |

Nothing was found that returns wrong bytes, breaks linearizability or a listing, lets one owner reach another's data, or
reuses a pooled buffer early.

## The sealer's second proof

`sealing.md` also drops a stripe when the slots that may have held one of its blocks, plus any one more, fail the
durability rule. The proof holds:

1. An acknowledged stripe was synced in a slot set that satisfies the rule.
2. After the fence, each of those slots is valid, corrupt, unreachable or replaced, or is absent because its drive was
   rolled back. A slot that is not fenced counts as unreachable, so later appends to it are covered.
3. With at most one rollback, the set is within the possible slots plus one, and the rule is monotonic.

A drive that lost a shard file counts as the rollback. Two rollbacks still cannot drop a block that `k` answering drives
hold, because that case is decided first.

## Disk use of the index and control stores

Pebble reserves 110% of `MemTableSize` for each WAL file, and keeps up to five for reuse. Its first memtables are small,
so a young store soon has several. The store's filesystem wrapper now ignores that hint. Index directories of a 12-node
development cluster on ext4, one run each:

| | Preallocated | Not preallocated |
| --- | --- | --- |
| Empty | 925 MiB | 2 MiB |
| After 10,000 PUTs | 1,876 MiB | 35 MiB |
| Median of an 8 KiB append and `fdatasync` on a new file, three runs | 0.53–0.68 ms | 0.70–0.73 ms |

The reservation uses `FALLOC_FL_KEEP_SIZE`, so an append changes the file size in either case. The cost of up to 0.2 ms
applies only until the WAL files are reused. The machine was too busy to compare PUT latency. After sustained load the
reusable files are still about as large as a memtable each.

## Library assumptions that were checked in the source

| Library | Assumption |
| --- | --- |
| raft 3.7.0 | With `AsyncStorageWrites`, only entries that are stable locally are given out to apply, so an applied index never exceeds the synced log. |
| | `ReadIndex` waits for the leader's first commit in its term, and takes a quorum of heartbeat responses. |
| | With `CheckQuorum`, a follower that is never ticked ignores vote requests, except a transfer's, until `ForgetLeader`. |
| | A transfer to the leader itself aborts the transfer in progress. |
| | `MaxUncommittedEntriesSize` admits an entry of any size into an empty tail, so a large command cannot starve. |
| Pebble 2.1.7 | `Open` syncs the parents of the directories that it creates. |
| | A cloned iterator sees the same state as its source, which makes a `View` a snapshot. |
| | `Ingest` needs synced input files that do not overlap. The snapshot stager writes one per span. |
| | Preallocation is a hint whose error is ignored. |
| reedsolomon 1.14.2 | `DecodeIdx` accumulates into its outputs, and `GalMulSliceXor` processes the length of its input. |

The drive follows the Linux rules: `fdatasync` covers the file size but not the directory entry, so the group and shard
directories are synced separately; and an error is reported once, so a failed sync fails the drive.

## Known and left as it is

- Every range keeps the marker of each bucket that was deleted in it or in its ancestors, about 30 bytes each.
- The 32 MiB for buckets and the limit of 10,000 are shared by all owners.
- `deadcode -test` reports nothing, but it treats exported methods as reachable. A search by name found four unused
  ones, which were removed.

## Second review, before 0.2.0

It covered the changes since commit `b1e8aef`, except the recovery seal, and the statements of `docs/` other than the measured figures.

| Defect | Evidence | Fix |
| --- | --- | --- |
| Pebble drops a damaged MANIFEST edit silently, and replays the WAL on the older tables. | After one inverted bit, a linearizable read returned an overwritten value. | The MANIFEST is checked before `Open`; see [store-recovery.md](store-recovery.md#one-inverted-bit). |
| A damaged OPTIONS file kept a store from opening for good. | 47 of 2,938 offsets. | The file reads as empty. |
| `statfs` counts blocks in units of `f_frsize`, not `f_bsize`. Where they differ, a drive's capacity and reserve were wrong. | Pebble's `vfs/disk_usage_linux.go`. No such filesystem was tested. | It uses `f_frsize`. |
| A reopened control store exported no replication metrics, so their alerts could not fire. | The series were absent after one I/O error. | It registers them again. |

| Library | Assumption that holds |
| --- | --- |
| Pebble 2.1.7 | `BackgroundError` receives failed flushes, compactions, reads of table statistics and `statfs` calls, but no canceled compaction. Failing the store on it is therefore not spurious. |
| | The statistics job repeats a failed read without a delay until `Close`, so a failed store must be closed promptly. It is. |
| | Damage in a WAL other than the newest is marked as corruption. |
| | A new table reader reads the properties block with the corruption callback. |
| reedsolomon 1.14.2, raft 3.7.0 | The calls into them have not changed since the first review. |

Design:

- The `depguard` rules cover every package of the layer table, and `deadcode -test` reports nothing. A search for repeated runs of
  six lines found only imports, declarations and generated code among its 90 longest matches.
- The macOS files were removed: the command does not build there. `Geometry.SiteMargin` had no caller but its test. The site count
  had three definitions.
- Six files with two jobs were split: loading a replica, the spread of slots over racks, a node's shutdown, the cluster file's
  encoding, the simulated listener, and the rebuild scenario's preload and faults.

Left as it is:

- Control replicas were never compared, unlike those of the index. [Since fixed](store-recovery.md#control-replicas).
- The control server reopens its store in a loop of its own, beside the node's supervisor, which does that for the index. The metrics
  defect came from this duplication.
- `NodeStatus.silence_ms` is sent and never read.
- "Dark" for a site that is mostly down, and "judge" for the collector's liveness check, are not standard terms. They are in metric
  names and the admin API.

## Third review, before 0.3.0

It covered quorum reads, undelete, the metadata recovery, the repacker's interaction with uploads, versions and recovery points, lifecycle rules,
the drives' system calls, and the changes after `eaf4f5f`. Each defect has a test that failed before its fix. None lost data.

| Defect | Evidence | Fix |
| --- | --- | --- |
| After a restore without a witness, an intact replica with the higher term served an overwritten value. | 119 to 194 of 400 quorum reads were stale, in five runs. A leader's read round accepted such followers too. | Both compare history digests; see [quorum-reads.md](quorum-reads.md#wrong-guesses). |
| Replicas divide the change log into different batches, so a new leader can repeat a deletion and the write after it. `undelete --overwrite` then restored that write instead of the deleted object. | Random histories that three replicas had logged. | A deletion is ignored if its batch goes on to write the very value that it would remove. Numbering each change would also work, but changes the format. |
| A relocation of a noncurrent version deleted its row and wrote it again, which undelete took for the key's last deletion. | `undelete --overwrite` omitted the key, without a report. | Only the lookup rows are deleted. |
| The second replica of a two-site read answered for a child's keys between storing a split and publishing it. | One "replicas in two sites disagree" error, and a comparison of all rows, in three splits on 66 processes. | It waits until the published descriptor is the stored one. |

| Check | Commit | Result |
| --- | --- | --- |
| ceph/s3-tests, with 20 ms between sites so that quorum reads are used | `eaf4f5f` | 305 of 305 |
| `scripts/check-mutations` | `eaf4f5f` | 200 of 200. One was repeated, because its build had lost a cached file. |
| The same | `eed4951` | 218 of 219. In `TestRolledBackVoterDoesNotCompleteAReadQuorum`, the healed network delivered the lost write, so the mutant returned the right value or waited. The test now drops it, and the mutant reads the stale value in 100 of 100 runs. |
| `TestUndeleteAndErasureThroughSiteOutages` | `eaf4f5f` | Passed |
| `TestUndeleteAndErasure`, seeds 5000 to 5011 | `eaf4f5f` and the first two fixes | 12 of 12 |
| `TestHistoryAndUploadsExpireExactlyThroughFaults`, which is new: noncurrent versions, delete markers and uploads, through crashes, partitions and wrong clocks | `3abf507` and the third fix | 20 of 20 seeds |

Reading `drivefs` against the semantics of `io_submit`, `O_DIRECT`, `O_DSYNC` and `fallocate` found no defect. Short writes continue at the remaining offset, `EINTR` is
repeated, `EAGAIN` is not attributed to the drive, the vectors keep the buffers alive until the event arrives, and no write extends a file.

## Fourth review, before 0.4.0

It covered `peerhealth` and the writer's choice of slots, name tables and repacking, rebuilds from triples, the link scheduler, hedged index reads, the check of archived keys,
shared checkpoint stripes, the concurrent search of the index, and the reads of an apply batch. It was a reading, and found no defect in those. It confirmed one suspicion:

| Defect | Evidence | Fix |
| --- | --- | --- |
| Control on nodes of its own, all restored from copies, deleted the extents that it had allocated later. | 4 to 8 of 26 acknowledged objects were unreadable. | [The data drives contradict it](rollback-evidence.md#a-restored-control-without-a-witness). |

| Subject | Assumption that holds |
| --- | --- |
| raft 3.7.0 | `stableTo` ignores an index that is already stable, so a leader may step a `MsgStorageAppendResp` before its sync and again after it. |
| Pebble 2.1.7 | `rotateWAL` syncs the old WAL before it creates the next, so one sync makes all earlier commits durable. |
| `marginTimeout` | Fences, seals, commits and the guards' worst stripe rest on `IsDurable`, and none on the limit of two skipped slots per site. |
| Name tables | The packer never renews an output's epoch, so a key that a table's measurement proves unreferenced stays so. |

`TestOnlyRepeatedStallsOfAllInputMakeAStoreSlow` had raised its peers' jitter from 10 to 30 ms when stalls got a higher weight. It now uses 11 ms, the lowest value that passes.

A client sent uploads, copies and range reads with lengths and offsets near every chunk and record boundary, at uneven speeds, with one site paused for a third of the time.
Of 21,793 requests, none failed or had a wrong byte or ETag.

## The largest packages in 0.4.0

| Package | Its own job | Main subpackages |
| --- | --- | --- |
| `control` | the protocol between nodes and the control group | `client` (on every node), `server` (replica and leader), `state` (state machine), `schedule` (the leader's decisions) |
| `index` | the client, which routes and retries | `indexserver` (one store), `rangestate` (state machine of one range), `splitpolicy` |
| `extent` | drive health and the choice of a geometry | `format`, `writer`, `reader`, `seal`, `packer` (repacked extents), `archive` (recovery extents) |
| `replication` | the multi-Raft host; `state.go` has the states and permissions of a replica | `election`, `liveness` (failure detection) and `integrity` (rollbacks and divergence), all without I/O; `logstore` (Pebble), `snapshot` |
