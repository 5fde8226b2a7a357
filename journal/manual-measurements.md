# Measurements that the manual of earlier releases quoted

These figures were not repeated for 0.5.0.

## Duration

200 million entries in four cells took 113, 181 and 126 s in three runs, from the start of the command until the cluster served.
At those rates, 25 billion entries take 3.9, 6.3 and 4.4 hours in four cells; that size was not measured. Cells recover in parallel, and the slowest node decides.
Only the third run had the present assignment of ranges to nodes; in the second, one slow machine restored five ranges instead of three.

| | |
| --- | --- |
| Hardware | 39 virtual machines with 4 AMD EPYC cores of varying speed, one virtual disk and all roles; 20 ms between sites; network tunnels use the same cores |
| Data | Synthetic photo entries without object bytes, in 108 ranges, 23 GB per replica. In the first run, 5% were only in the change log. The recovery extents had just been written. |
| Cost | About 3 µs of CPU per entry on each of its nine voters. Each restoring node also reads the whole retained log. |

`test/measure restore` writes the checkpoints and the log, and afterwards compares every entry's name, size, ETag and time:

```sh
go run ./test/measure restore -executable bin/tristore -data-dir /tmp/restore -entries 5000000  # All steps, on one machine.
go run ./test/measure restore -config cluster.toml -entries 200000000 -ranges 108 -load         # On an empty, disposable cluster.
go run ./test/measure restore -config cluster.toml -entries 200000000 -ranges 108 -check        # After its recovery.
```

## Balance of index cells

In a simulation of release 0.2.0, with 48 busy and 96 idle ranges under load, the cells are within 7% of their mean load and 6% of their mean size from 30 s after a second or a third cell is added (averages over 30 s, worst of three runs). Ranges are not divided for balance, so cells with few busy ranges can differ by one range's load.

## Latency of each operation

Commit `45f8fd5`. One request at a time, through the 12 gateways of a development cluster in turn, with 20 ms between sites. Medians of 12
requests on an idle 32-core AMD EPYC virtual machine:
`go test ./test/s3 -run '^$' -bench Operations -benchtime 12x -site-rtt 20ms`.

| Operation | 4 KiB | 160 KB | 4 MiB | 64 MiB |
| --- | --- | --- | --- | --- |
| PutObject | 70 ms | 69 ms | 81 ms | 173 ms |
| GetObject | 66 ms | 23 ms | 49 ms | 100 ms |
| CopyObject | 89 ms | 90 ms | 118 ms | 206 ms |

| Operation | Median |
| --- | --- |
| HeadObject; any listing of objects, uploads or parts, up to 1,000 entries | 23 to 26 ms |
| DeleteObject, a range GET, HeadBucket, Create and AbortMultipartUpload | 43 to 46 ms |
| CompleteMultipartUpload, copy onto itself | 67 ms |
| DeleteObjects, 1,000 keys | 72 ms |
| UploadPart; UploadPartCopy, 8 MiB | 79 ms; 123 ms |
| CreateBucket; DeleteBucket | 88 ms; 442 ms |

## Cost of versioning

This was measured before release 0.5.0.

CPU time of all roles per PUT of the main job, at 2,400 PUT/s. Medians and ranges of five alternating runs of 57 processes on one
32-core AMD EPYC virtual machine, with memory-backed files and an index that fits in memory:

```sh
go run ./test/measure cost -executable ./tristore -data-dir /dev/shm/cost -rate 800 -warm-up 5s -window 15s   # and with -versioning
```

| Bucket | CPU per PUT |
| --- | --- |
| Unversioned, in a build without the change log, checkpoints, versioning, deletion logs and erasure | 3,141 µs (3,119–4,823) |
| Unversioned | 3,175 µs (3,141–3,311) |
| Versioned | 3,442 µs (3,406–3,695) |

With versioning, all nine index replicas look up the key's previous row, and not only the leader. The runs include no periodic
checkpoint and no [rewrite for erasure](../docs/erasing.md#cost).

## Checking a history

Reading and checking 10 million operations took 10 s on 4 cores of an AMD EPYC virtual machine (`go test ./internal/history -run '^$' -bench Check -cpu 4`).

## Repacking with little memory

With a `memory_limit` of 128 MiB, the repacker writes smaller stripes: a 54+42 extent of photos took 1.803 bytes per byte in place of 1.785, and a GET read 1.67 drives in place of 1.19.

## Large clusters

Release 0.5.0 did not repeat these.

| Subject | What it showed |
| --- | --- |
| [Faults under load](scaling-0.3.0.md#faults) | No request failed when leaders, storage machines or a site did, and a power loss of all servers lost no acknowledged PUT. With 70 ms between sites, most PUTs were late. |
| [A hot prefix](scaling-0.3.0.md#a-hot-prefix) | The index split within seconds of a step. More gateways make that slower. |
| [1,000 servers, and a large index](scaling-0.3.0.md#size) | Of idle nodes, only control's leader needs more CPU in a larger cluster. A large cell takes more CPU per PUT than an empty one. |
| [Two hours of churn](scaling-0.3.0.md#two-hours-of-churn) | Memory grows up to `memory_limit`, the WALs up to six memtables per store, and open tables up to a quarter of the descriptors. |
| [Growth](scaling-0.3.0.md#growth) | Rebalancing evened out the drives without a failed request. Drain equally in all sites, because every site stores the same bytes. |
| [Background work](scaling-0.3.0.md#background-work-at-25-billion-objects) | Repair and moves follow the rate of change. Passes over all of 25 billion objects would take hours. |
| [Repacking](scaling-0.3.0.md#repacking) | Wide codes saved a third of the space, and a GET then needed about one drive read. |

## Rebalancing and slow sites

The manual's figures on rebalancing come from a model of 16 nodes per site (`go test ./internal/control/schedule -run GrowthEvens -v`). In it, rebalancing copies 1.0 to 1.5 times the necessary bytes.

A gateway tries a slow site again after 15 s, and then at doubling intervals of up to 8 minutes. A split by load plans smaller ranges if few keys were sampled, or if the nodes would get unequal shares.
