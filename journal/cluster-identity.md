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
