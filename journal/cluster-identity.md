# Cluster identity

## The problem

Two operator mistakes destroyed all of control while health said `ok`.

- One node started with the index directory of an earlier cluster with the same node names. Group IDs and replica IDs
  count from 1 in every cluster. The foreign descriptor had a higher generation and lacked the present replica IDs, so each
  replica that heard it believed that it was removed, and deleted itself within 2 s.
- All nodes started with their index drives unmounted. The only record of the cluster that the bootstrap consulted was on
  those drives, so a second cluster formed. Its descriptors deleted the original replicas as they were mounted again.

Both have two independent causes: replication had no notion of a cluster, and one message could delete a replica.

## Which cluster does a node belong to?

The index directory cannot say, because it may be the foreign one. These options were reasoned through; only the last was built.

| Option | Verdict |
| --- | --- |
| The fingerprint of the CA | Operators reuse a security directory when they recreate a cluster, which is exactly the failing case. |
| The majority of the node's own directories | A tie with one data drive, and wrong when second-hand drives are added. |
| Always ask the control leader | The control stores must open before there is a leader. |
| Ask the leader only on a conflict | After a power loss with a site down, one foreign data drive would withhold the sixth control voter. |
| Let a refused node change its cluster | Open stores would need a revocation. With all drives unmounted a second cluster can still form, and would then recruit each original node as it returns. |
| Unanimous directories decide; otherwise survey the nodes | Chosen. A normal start asks nobody. |

In a survey, nodes with a map decide, since a map proves a quorum. A first rule, the majority of the votes cast, failed on
paper: with foreign index directories everywhere and one dead data drive, eleven nodes abstain and the twelfth elects the
foreign cluster. Abstentions now count against every candidate.

A node whose directories are all foreign never gets a map. The leader records its refused heartbeat as a report of failed stores and drives.

## Creating a cluster

The first voter surveys every node of the cluster file, and each reads its drives for the answer. It waits for more than
half of the storage nodes, because dedicated control nodes can start first and have no data drives.

A store needs its ID when it is created. Stores that start without one and take it from their first snapshot would have to
be created before the node knows whether its index directory is a bare mount point. So the first voter proposes the ID,
the voters record it as `proposed`, and only then open their stores. A proposal is no evidence of a cluster, and a
restarted coordinator reuses it.

That order exposed a bug in the first version: the label now creates the index directory, and synced only its parent.
Pebble syncs only ancestors that it created itself, so a power loss just after the creation lost whole index directories.
`TestObjectSurvivesEveryKindOfRestart` found it.

## Removed replicas

Asking the voters of the removing descriptor is not enough. The group may have split while the replica was away, so that
the parent's quorum holds only some of its rows, or moved, so that those voters have only tombstones. The proof therefore
walks the key span and follows tombstones.

A frozen replica compares no log entries, so an intact replica that rolled-back voters had replaced would have deleted the
only copy of its commits. Successors now send their term history with the proof.

Storing the removal before the proof was rejected: a false notice would then survive a restart.

## A directory that changes under a running node

The store checked once a second that `LOCK` exists, which is true of any store. Without the fix, a test that swaps two
directories shows that the store does not fail, and that its next flush modifies the other store's files. A token file
would not tell a store from its copy; the inode of the open lock file does. It is checked before each operation that
takes a path. Data drives already compared the superblock before most writes, but accepted a copy of themselves, and
deleted an open shard file by path without a check. The check now includes the directory's inode and wraps the filesystem.
A mount between the check and the system call is still missed; `openat` on a directory descriptor would close that
window, but would need a replacement for Pebble's filesystem.

A second corrupt store used to replace the first in `corrupt/`. They are now numbered, and only an operator deletes them.

## A second process

Pebble's lock failed only the stores, and the process went on to register its address. The node now takes `flock` on each
directory itself before it listens. A lock file would have modified foreign drives and bare mount points.

## A retirement that blocked a quorum

The first rule required a quorum of holders for every key. A store that had missed both a split and the move of the
parent was still a voter of the child, but refused the child's snapshot while it kept the parent. With two such stores
and a site down, the child had six running voters and four holders, and never elected a leader. For such a child, one
verified holder now suffices. A snapshot that skips a split discards the same rows on the same evidence.

## Foreign and unmounted directories in 0.4.0

Every drive, index directory and store records its cluster and its node. Mount the right drive, or a new one. Keep the contents of a refused directory: they may be the only copy of some data.

| Situation | What happens |
| --- | --- |
| Some directories of a node belong to another cluster | The node asks the other nodes which cluster it is in, and refuses only those directories, without changing them: `STORE_FAILED` or `DRIVE_REJECTED`. While no node has a map and no cluster has a majority, it waits, and logs the cluster of each directory. |
| All its formatted directories do | The node serves nothing, and its stores and drives are reported as failed. Restart it after the correction. |
| Directories are swapped between nodes, or `index/` with `control/` | They are refused until they are swapped back. |
| A known mount point is not mounted | It is not formatted, also after its drive was removed. To use a plain directory instead, configure a path outside that mount point. |
| No index drive is mounted | Requests get 503. Mount the drives in any order. |
| A second process starts on a node's directories | It exits before it listens, and names the locked directory. |

A new cluster is created only when its nine control voters and more than half of its storage nodes answer, and no answering node has a directory of an existing cluster. If every index drive and every data drive is unmounted, nothing shows that a cluster exists; set `RequiresMountsFor` in the systemd unit.

Mount points and shared devices are recognized by device number. A bind mount within one filesystem is no mount point, and two partitions of one disk count as two devices.

## Data drives in 0.4.0

A node examines each drive directory at startup and every 2 s. It modifies only the first two kinds.

| Directory | Result |
| --- | --- |
| A superblock of this cluster and this node | It is opened, whichever of the node's paths it is at. |
| Empty, apart from `lost+found` | It becomes a new drive with a new ID. |
| Empty, and formerly a mount point | Failed, until a filesystem is mounted there. |
| Missing or unreadable | Failed. The drive is opened again if it returns. |
| A drive of another cluster or node, or a copy of an open drive | Failed. |
| Another format version, or other files and no valid superblock | Failed. |
| A write or sync failed, or no I/O completed for 2 minutes | Failed, until the node restarts or the drive is replaced. |

A full drive is not failed. Client writes leave 5% of the capacity available, at most 2 GiB. Repair and
compaction may use seven eighths of that reserve.
