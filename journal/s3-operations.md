# Round trips and slow clients in S3 operations

## Timing every operation

`BenchmarkOperations` in `test/s3` times each operation alone with 20 ms between sites. At that distance latency counts
round trips, so it shows needless ones even on a busy machine. The unit is one index operation, about 46 ms: one round trip to a leader
that is usually in another site, and one from the leader to a quorum.

| Operation | Before | After | Change |
| --- | --- | --- | --- |
| DeleteObjects, 1,000 keys | 261 ms | 85 ms | All deletes run at once. A limit of 250 made four commits in sequence. |
| UploadPart, 8 MiB | 172 ms | 105 ms | The upload ID carries the checksum algorithm. |
| UploadPartCopy, 8 MiB | 240 ms | 166 ms | The same change. |

These are medians of 12 requests from one run each, on an oversubscribed machine and with other commits between them. HEAD was
46 ms in both runs, but a 4 MiB PUT went from 129 to 95 ms without a change here, so credit the part change with one index operation, 46 ms.

A part must be hashed with its upload's algorithm even if the request names none, so UploadPart first read the upload's row.
Overlapping that read with the body would help only requests that name an algorithm. The ID is known before any I/O, and an altered ID
names no upload. The price: a part for an aborted upload is refused after its body, not before.

Left as they are:

- GET takes three round trips (leader, quorum, drive). Removing one is a matter of the index's read path.
- CompleteMultipartUpload reads the parts and then commits, because the gateway computes the ETag and the checksum.
- DeleteBucket takes 419 ms, for its closing protocol and its control changes. It is rare.
- A copy is a GET followed by a PUT, since locators never cross keys.

## Slow clients

A request reserves a record's memory before its client sends or accepts the bytes. With the default budget, 22 paused
video transfers at 4 MiB each held all of it, and every other request waited 5 s and got `SlowDown`. The rate limit on bodies does not help:
a phone at 50 KB/s is a legitimate client. `TestStalledLargeTransfersDoNotBlockPhotos` reproduces it.

| Option | Outcome |
| --- | --- |
| Cut shorter records for slow uploads | Rejected: locators are inline, and 256 GiB in 256 KiB records would exceed the largest Raft command. |
| Release a download's buffer when its client is slow, and read again | Rejected: a paused player blocks inside the write, before any slowness is measured. |
| A separate share for reservations above 1 MiB | Chosen for uploads: slow large bodies delay only each other. |
| Large downloads take memory only if it is free, and otherwise read 256 KiB at a time | Chosen: a stalled download holds a sixteenth as much of the share that others wait for. |

The share of small requests fell from two thirds of each budget to half. Slow clients with bodies under 16 MiB still hold up to 1 MiB each
of that share; a larger `memory_limit` admits more of them.

## Where clients disagreed with the first version

- s5cmd sends a space in `x-amz-copy-source` as `+`. The header is now decoded as a query string is; the request path is not.
- botocore requests URL encoding for a version 1 listing and does not decode its `Prefix`. The prefix stays encoded, except for a line feed,
  which reads the same with or without decoding.
