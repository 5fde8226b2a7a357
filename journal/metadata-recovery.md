# Recovering the metadata from the data drives

## Problem

Five lost index drives made every shard useless. Record directories name keys, but have no metadata, no order and no deletions.

## Decisions

Only the chosen options were built. The others were rejected by reasoning, so they have no numbers.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| What is logged | Row changes, with the descriptor's generation and the log index. That orders the states of a key across splits and moves, so a recovery sorts and replays nothing. | Commands: a replay needs every entry, in order, through the tree of splits, and one lost stripe ends it. |
| How a new leader continues the log | Every replica buffers its changes, and leaders tell the voters what is written. Statements merge by maximum, so a lost one only costs a checkpoint. | A watermark in the Raft log is a new command that wakes ranges. An outbox in Pebble doubles the writes of nine replicas. |
| How extents are found | Two bits of the extent ID, and methods that read drives without a map. | A pointer on each drive adds synced writes and can be stale. |
| The writer | A synchronous one that allocates on demand. | The gateway's keeps four spare extents, and holds back the collectable epoch. |
| Retention | One horizon, from manifests that were read back. The ordinary quarantine then gives the window of `undelete`. | Reference counts per range, for extents that all ranges share. |
| Cold ranges | A full checkpoint every 3.5 to 7 days: 3.6 TB is about 8 MB/s for the cluster. | Keeping unchanged checkpoints pins their extents, and needs compaction. |
| Who restores | One store per range that has no replica of it. The others get ordinary snapshots. | The operator's machine would carry 3.6 TB. A survivor that replaces its own rows could lose them in a crash. |
| Old replicas | A higher generation and the existing retirement. | Moving stores aside would also hit their ranges that have a quorum. |
| Secrets | The rows of access keys are encrypted under the root key. | Storage nodes can read every extent. Encrypting everything would make a wrong key file fatal. |

## What was wrong at first

- **Recovery extents used `extent_max_age`.** A seal is itself a change of control, so at 2 s every stripe had its own extent.
- **The command registered itself as a node,** which then stayed down. The leader no longer records an administrator's heartbeats.
- **Old stores that returned together served a deleted key.** Closing the fenced drives was not enough: three nodes that had not restarted had
  the bytes. Nodes now refuse the old map, and the header lists the recovered spans.
- **The recovered index referred to quarantined extents,** on real processes with the repacker running. Control's log had the quarantine, and
  the index's lacked the relocation. A recovery now undoes every quarantine, and none is shorter than 10 s. Making deletions wait for
  the log was rejected: a full cluster could then never free space.
- **The salvage list named intact objects.** The repacker's other copy of a record is unreferenced too, so every recently repacked object was listed
  as lost or deleted. The list now omits what the key's current row has elsewhere. Copies of noncurrent versions, of incomplete uploads and of merged parts remain in it.

## Losing the metadata under load

`TestMetadataRecoveryUnderLoad` destroys every index directory at 300 PUT/s, with repacking and collection running, and keeps the clients running during the recovery.
In three runs, 221, 53 and 184 acknowledged PUTs were lost, the oldest from 1.8, 0.6 and 1.5 s before the loss. Everything older than 10 s was exact, and no row dangled.

The test was wrong twice. It audited while a date change every 7 s kept adding ranges, 629 in the end; the audit visits ranges one by one, and at a load average of 300
no attempt returned in five minutes. And the load's own check counted reads of the writes that may be lost as wrong answers, which failed the first of the three runs.

## Measurements

`go run ./test/restore -entries 5000000`: nine processes with 20 ms between sites and memory-backed files, on one 32-core machine whose
load average from other work was 40 to 110. One run. Nine replicas of 200 million entries need 260 GB, so that size was not measured.

| | |
| --- | --- |
| Recovery of 5 million entries in 73 ranges, until the cluster serves | 25.9 s, or 193,000 entries/s |
| Of that, control | 4 s |
| Share of the backup and its drive writes in the nodes' CPU profiles, at 43,000 commits/s without object bytes | 1.8%, or about 3 µs per commit; garbage collection and the transport are not attributed |

At that rate per cell, 25 billion entries take 36 hours in one cell, and 4 hours in nine. Stores on their own machines should be faster; that was not measured.
Each restoring store reads the whole retained log, so that part does not shrink with more cells.

## Limits

- The buffers are in memory. A restart of all nine replicas leaves a gap until the next checkpoint, and costs a checkpoint of every range that had an entry in its last 2 s.
- The loss of the last messages of a log cannot be told from an idle range.
- Recovery extents that were written without a site are not re-encoded. They expire.
- A survivor's rows are one replica's word.
