# Shard file I/O

## Problem

A stripe is acknowledged after up to 36 drives have synced, so the cost of one synced append limits the
PUT rate. The same drives serve reads, repair and scrubbing, and one test machine runs 9,000 of them.

## Appends

The receive buffer is aligned and holds the exact disk bytes, trailers included. The drive verifies the
trailers and writes it with `O_DIRECT`. Each file has a queue; the appends that arrive during one sync
go out in one `pwritev` and share the next `fdatasync`. Fences, trims and deletes use the same queue,
which is all that "a fence waits for writes in progress" needs. The queue's goroutine ends when the queue
is empty, so an idle drive has no goroutine and no timer.

`go test -bench SyncedAppend ./internal/drive/drivefs`: 36 files on ext4 on one virtual disk, three runs,
on a busy machine.

| Preallocation | 4 KiB units | 64 KiB | 256 KiB |
| --- | --- | --- | --- |
| None | 9,400–11,500 syncs/s | 465–474 MB/s | 652–894 MB/s |
| Doubling, at most 1 MiB ahead | 11,800–12,700 | 455–485 | 778–858 |
| **Doubling, at most 8 MiB ahead** | 11,700–12,800 | 440–462 | 756–983 |

I expected more. `fallocate` gains about 15% for small units and nothing measurable for large ones,
because ext4 still commits its journal to convert each unwritten extent. It stays for that 15% and because
the reserve check (`statfs`) then runs once per growth and not once per write. It should also keep files
contiguous on hard disks, which I could not measure. A fixed first allocation was rejected by arithmetic:
256 KiB for each of 72,000 open slots is 18 GB. Doubling wastes at most what has been written.

Not built: recycling deleted files, so that appends overwrite written blocks and skip the journal. It
helps only a cluster that deletes as fast as it writes, and stale blocks would read as corrupt instead of
absent, which makes sealing less certain.

`pwritev` and `fdatasync` were later replaced by one asynchronous write; see [wake-ups.md](wake-ups.md).

## Reads

A read opens the file, reads and closes it. A descriptor cache would save a few microseconds, and would
need invalidation to keep a reader from validating the blocks of a deleted file. Client reads try the page
cache first, without readahead. Any block that is not valid is read again with `O_DIRECT`, and scrubbing,
sealing and repair always use it, so only the medium can condemn or vouch for a block.

On separate machines near their limit, `pread` was 31% of a storage node's profile: each first read allocated and filled cache pages
that were seldom read again. A range now enters the cache at its second read. One pair of runs of the tree of commit `261b4f9` on 204 cores, without and with that:

| PUT/s | Storage µs per PUT | PUTs in time, % | GET p99, ms |
| --- | --- | --- | --- |
| 9,000 | 1,853; 1,764 | 99.12; 99.42 | 137; 130 |
| 12,000 | 1,521; 1,375 | 95.01; 97.02 | 215; 170 |
| 14,000 | 1,333; 1,220 | 81.95; 91.31 | 307; 223 |

The run without it was the first on those machines, so part of the difference may be their warm-up. An object that is read twice now costs one more drive read.

## Fences

An append-only fence log needs compaction and new space on a full disk. The superblock instead holds all
fences and exists twice; concurrent fences share a rewrite. Alternating between the copies, one per
change, would halve the syncs, but a flipped bit in the newer copy would then silently drop a fence.

Deleting a shard file keeps its fence. An extent that recovery sealed as empty has no keys, so no epoch
floor is raised when it is deleted, and only the fence stops its paused writer.

## Scheduler

Token buckets need the speed of the device. The scheduler uses time and concurrency: beside clients, a
background class may keep 60% (critical repair), 30% (urgent), 15% (other repair) or 3% (scrub) as many
operations running as they do.

The first version allowed one background operation followed by a proportional pause. That is right for a
lightly loaded drive, but behind 32 queued client operations it gives every class at most 1/33 of the
device, however urgent. Concurrency now scales with that of the clients.

Reads per second on a simulated drive that serves 100 (`TestRepairShareGrowsWithUrgencyAndClientsKeepMost`):

| Background class | One client: client / background | 40 clients |
| --- | --- | --- |
| scrub | 92 / 2 | 96 / 2 |
| repair | 85 / 10 | 88 / 10 |
| urgent repair | 76 / 20 | 77 / 21 |
| critical repair | 59 / 39 | 63 / 36 |

A repair write obtains its permission before it enters the file's queue. Otherwise a throttled repair
would delay the appends behind it.

For 10 s after a client operation, a background class runs one operation at a time even on an otherwise
idle drive, so that the next client does not wait behind four. [repair.md](repair.md) has the figures.
