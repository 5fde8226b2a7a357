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

## Five suspicions from reading the code

Each got a test before any fix. Four were real, and all four lost objects.

| Suspicion | The test showed | Fix | Rejected, by reasoning |
| --- | --- | --- | --- |
| A placement group whose creation was lost | The index's log had its objects, and every read gave "extent was deleted". | The group is inferred from its shard files. A slot without a file gets another drive and is rebuilt. New group IDs follow the highest, not the count. | Using a group only once it is logged: a full cluster cannot log the groups that would give it space. |
| The 20 s timeout of the inventory | The command checked its own inventory, but the restoring stores did not. One whose listing failed restored the checkpoint alone, and reported success. | They check it. Each drive has its own call, with 5 minutes, and reads names but no inodes. Cold disks were not measured. | Sending the command's inventory: tens of megabytes per store at full size. |
| A seal time in the future | The extent stayed. Worse, a checkpoint from the future put the horizon there, so the later log was deleted, and no checkpoint was ever due again. | Such checkpoints are due and do not count. A seal time that contradicts the present or an earlier allocation is reset. | Ordering by epochs needs a new field in every row, and is 30 s coarse. |
| A gap after a restart of all nine | For control, the counter after the gap hid the extents allocated in it. Gateways kept writing to them, and all those entries dangled. | Control is restored up to its first gap. | For the index, that would lose every write since the restart instead of 2 s. An outbox on the leader alone would close most gaps, but adds a write to every apply. |
| Two-site recovery extents | Refuted. The durability rule holds for them, so the log of an outage was read without another site and one more drive. | | |

The runbook, tried on `tristore dev`, worked, but nothing led to it: `dev` printed nothing, `admin status` said that the node had no access keys, and
the remedy of `DELETIONS_SUSPENDED` named another runbook. A command that was repeated after a late interruption skipped the retirement of old replicas and the salvage list.

## Losing the metadata under load

`TestMetadataRecoveryUnderLoad` destroys every index directory at 300 PUT/s, with repacking and collection running, and keeps the clients running during the recovery.
In three runs, 221, 53 and 184 acknowledged PUTs were lost, the oldest from 1.8, 0.6 and 1.5 s before the loss. Everything older than 10 s was exact, and no row dangled.

The test was wrong twice. It audited while a date change every 7 s kept adding ranges, 629 in the end; the audit visits ranges one by one, and at a load average of 300
no attempt returned in five minutes. And the load's own check counted reads of the writes that may be lost as wrong answers, which failed the first of the three runs.

The simulation ends three schedules in eleven, or all with `-lose-metadata`, with such a loss: of all index disks, of two sites' with the third down, or of five to nine voters.
Some first crash all nodes, and half interrupt the recovery. Two of the seeds 100 to 202 failed, neither with a wrong answer:

- **133.** The recovery began 100 ms after the loss, a survivor applied one more entry after the survey, and its rows were refused. The command now surveys until the survivors' positions are stable.
- **138.** A range had lost its quorum while all voters of its cell had replicas, as during a move, so no store could restore it. It is now restored in another cell.

## Measurements

The first figure was 193,000 entries/s: 5 million entries in 25.9 s, on nine processes that shared a machine with a load average of 40 to 110. While they were committed,
at 43,000 per second, the backup and its drive writes were 1.8% of the nodes' CPU profiles.

That figure suggested a bottleneck in the recovery, and a profile found none. Rows already arrive as ingested tables. Writing tables was 18% of the nodes' CPU,
scans for snapshots 12%, the new checkpoints 8%, and page faults 20%. The nine replicas had simply shared their cores.

Committing 200 million entries at that rate takes 78 minutes, so the benchmark writes checkpoints and a log directly: about 11 s on 39 machines. The first run
recovered those. The next two recovered the checkpoints that the recovered cluster had written. [The manual](manual-measurements.md) has the hardware.

| Run | Ranges per restoring node | Control and catalog | Until the cluster serves | Entries/s | Entries compared |
| --- | --- | --- | --- | --- | --- |
| 1 | 3 | 5.7 s | 112.8 s | 1.77 million | All |
| 2 | 2 to 5 | 13.5 s | 180.9 s | 1.11 million | 105 of 108 ranges; one checker exceeded its 110 s |
| 3 | By size | 14.2 s | 125.7 s | 1.59 million | All |

Run 2 exposed the assignment: a range's index among all cells chose the voter, which was even only by chance. The node with five ranges was also the one with the most
stolen CPU time, and finished 51 s after all others. With three cells in turn, six of nine voters would have been idle. Each range now goes to the voter with the fewest chunks.
That change was measured once, so its gain is not separated from the machines' variation.

In run 1, one sampled node was about 80% busy: two cores in tristore, and one more in the network tunnel and the kernel. These options were therefore not built:

| Option | Why not |
| --- | --- |
| Several ranges per node at once, or reading chunks ahead | Nine nodes of a cell already restore at once, and snapshots keep their cores busy. |
| Sending table files instead of rows | It would save most of the 30% for writing and scanning, but is a second snapshot format. |
| Handing out ranges as nodes finish | Runs 1 and 3 spent their last 30 to 40 s on a few slow nodes. Each node would have to sort the log of its whole cell. |
| Reading the log once and forwarding it | At 160 uploads per second, eight days of log are 0.4% of the entries. The benchmark had 5%. |

## Limits

- The buffers are in memory. A restart of all nine replicas leaves a gap until the next checkpoint, and costs a checkpoint of every range that had an entry in its last 2 s.
- The loss of the last messages of a log cannot be told from an idle range.
- Recovery extents that were written without a site are not re-encoded. They satisfy the durability rule until they expire.
- Without more drives than a site and one, the last stripes of a log can be undecodable, which looks like its end.
- A survivor's rows are one replica's word.
