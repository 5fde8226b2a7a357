# The inventory missed truncated shard files

## Found

By a model that tested the storage tier on real processes. The [design](shard-file-listings.md) had named it as a cost.

## Symptom

In a group of 1,600 extents, two shard files of one extent were truncated. An inventory ran, `safe-to-stop` approved a site, and without that site and one drive the object was unreadable.

## Cause

A listing read only 256 lengths, and took the others from memory. That limit was sized for a disk that seeks for every inode, but it applied to every drive, also with all inodes in the cache.

## Fix

A listing reads every length. Only after 2 s does it start no further batch of 256, and the next listing continues there. A drive that really seeks for each inode thus does the same work as before, and every other drive reports true lengths.

| Option | Result |
| --- | --- |
| Read every inode, however long it takes | Rejected by calculation. At 10 ms each, the listings of 16 groups of 8,000 files would occupy a disk for two thirds of its time. |
| inotify on the groups' directories | Rejected on paper. Every append would queue an event, and a truncation by a repair of the filesystem queues none. |

## Test

`TestEveryListingFindsOneTruncatedFileInALargeGroup`. `TestListingOfALargeGroupReadsFewInodesAndFindsEveryChange` still bounds the reads of a slow disk.

## Cost

One `lstat` for each file and listing, for at most about 2 s, and the inode cache that this keeps warm. A drive that needs longer for a group finds a single truncated file only after several listings. No real hard disk was measured.
