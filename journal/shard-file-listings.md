# Listings of shard files

## Problem

A listing of a group read the inode of every file, outside the drive's scheduler. The inventory and the collector's sweep each list every group about twice an hour.
With 25 and 100 billion objects, a wide group has 8,000 and 32,000 extents, and a drive 64,000 and 256,000 files. By calculation that is 68 and 174 `lstat` calls per second
on each drive, and 0.7 and 2.9 GB of inode cache on each node. Without that cache, a listing of 8,000 files could take 80 s of seeks, against a timeout of 30 s, and every attempt started again.

The maintainer also held all 144 listings of a group at once: 4.6 million entries at 100 billion objects.

## Decision

Each drive keeps the lengths of its files in a table of 16 bytes per file, which is 4 MB at 256,000 files. A listing reads the directory's names, and the inodes of three kinds of file:
new ones, those that have or had a writer since the last listing, and 256 others in rotation. Beyond 256 inodes of the first two kinds it waits for the scheduler before every 16. A listing that times out keeps what it has read.

The sweep reads the rows first, and compares one drive at a time. The inventory keeps only the lengths that differ from the rows, and has at most 256,000 files in flight.

| 8,000 files, 10 ms for each inode, virtual time | Before | After |
| --- | --- | --- |
| Inodes read by a listing | 8,000 | at most 260 |
| A cold listing within 30 s | never, by calculation | from the third attempt on |
| Inodes per second and drive, at any size (calculated: 16 groups, 4 listings an hour) | 68 to 174 | 5 |

## Options

| Option | Result |
| --- | --- |
| Compare one digest for each group and drive | Not built. It would save 70 MB of transfer per listing of the largest group, 25 MB/s in the whole cluster. But open extents, missing slots and tombstones make the expected digest differ in most listings, and a digest of remembered lengths finds no outside change either. |
| A table on the drive | Not built. It saves the first pass after a start, but is a new format that a rollback of the drive would also roll back. |
| Record each length in the write path | Not built. The end of a file's writer is one place that covers every modification, and costs an append nothing. |

## Costs

- A file that is shortened outside the process is found after a rotation: about 8 hours at 8,000 files, and 2 days at 32,000. Reads and the scrub find it as before, and a deleted file shows in the next listing.
  Groups of at most 256 files are read completely, as before. A rollback of a drive restarts its process, and with it the table.
- Until then, health and the guards count that shard as intact, as they do with a corrupt block before its scrub.
- The first version rechecked 256 consecutive files, so the truncation of many files also took a whole rotation to show. The rechecked files are now spread over the group,
  and one that has changed makes the listing read every inode. The next listing thus finds a run of 32 changed files among 8,000, and 1% at random with a probability of 92%.
- The first pass after a start still reads every inode, now in the repair class.
- No real hard disk with a cold cache was measured.
