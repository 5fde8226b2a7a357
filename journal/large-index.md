# An index cell with 200 million entries

[scaling-0.3.0.md](scaling-0.3.0.md) has the command and the final figures.

## Method

Nine copies take 260 GB. `BenchmarkLargeStore` builds one Pebble database of object rows with the stores'
options, checkpoints it nine times, which hard-links its tables, and copies each store's Raft state into
its checkpoint. From then on the stores compact independently.

Writing every row in random order would have taken too long, and ingesting all of them leaves the upper
levels empty, which hides compaction. So 170 past dates of a million rows each are ingested, and the 30
million rows of the current date are written. The result has 61 MB, 403 MB, 1.8 GB and 25 GB in levels 3
to 6. Those writes had an amplification of 6.2 in tables, without the WAL.

What this does not show:

- **Drives.** All tables are in memory and shared by the stores. The benchmark counts table reads and writes.
- **A large busy key space.** New keys fall among 30 million entries. Spread over all 200 million, each
  compaction into the lowest level would rewrite about ten times its input, and the nine copies would
  outgrow the machine.
- **An otherwise idle machine.** Other jobs used the machine's remaining cores, and the empty cell's rate varied
  from 84,000 to 127,000 PUT/s. Only the ratios of adjacent runs mean anything.

## Wrong guesses

I expected throughput to be the problem. Before any change, the large cell ran 124,000 PUT/s against
108,000 when empty (one run of a million PUTs). A million PUTs are too few to start compactions in the
lower levels, so the final runs have two million. They keep 99, 93 and 87%, at 19, 31 and 36% more CPU
per PUT. Compaction settings were not tuned.

The first idle figure, 6.2% of a core, missed the target. In a profile of a second run, a third of the idle
time was the Go runtime returning memory after the collection that the benchmark had forced. With that
done beforehand it is 2.8 to 3.9%. The sweep over all replicas is about a third of the rest.

## What did not scale

The benchmark's busy ranges have filters that fit in the cache, so it did not show the first two defects.
They were measured on the same database with one thread and a 64 MiB cache, by looking up absent keys as
a PUT does.

| Entries among which the keys fall | With the lowest level's filters | Without |
| --- | --- | --- |
| 30 million | 5.6 µs, 61 bytes read | 21 µs, 4.4 KB |
| 60 million | 28 µs, 31 KB | 31 µs, 5.0 KB |
| 200 million | 132 µs, **173 KB** | 36 µs, 5.9 KB |

**Filters.** Pebble reads a table's filter whole. Beyond the cache, 40,000 PUT/s would read 7 GB/s.

| Option | Verdict |
| --- | --- |
| Never use them | A table read for every PUT, also when they fit. |
| Smaller tables | The miss is cheaper in proportion, but a terabyte then has over 100,000 files. Not measured. |
| Stop using them for a minute once lookups have read a cache's worth more than 8 KiB each | Chosen. Filters that fit are read once, so they never reach that bound. |

The upper levels' filters are always used. They cover a tenth of the entries, so they meet the same limit
at ten times the size, and only a larger `memory_limit` helps then.

**Open tables.** Pebble keeps 1,000 open. With 200 of these 1,317, which stands for a store five times as
large, a lookup took 94 µs and 4.3 reads instead of 36 µs and 1.9. The limit is now 16,384, or a quarter
of the process's.

**Snapshots.** A received range was one table, with a filter of 5 MB that any compaction into it had to
rewrite with the rest. Tables are now cut at the memtable's size. Moving 640 MB to nine stores took 15.0 s
and 265 s of CPU before, and 17.5 s and 160 s after; one run each, at different times.

## Left as it is

- A restart of all nine stores takes 15 to 17 s until all 90,000 replicas are confirmed, and took 50 s on
  ten cores that other jobs also used.
- A GET of an idle range costs 330 to 390 µs over the nine stores, against 50 µs in a busy one, because it
  has a ReadIndex round to itself.

## The runs of release 0.2.0

Recorded in commit `c718beb`, on 22 cores, with `-entries 200000000 -puts 2000000`.

| Three alternating runs | Empty cell | Large cell, current date |
| --- | --- | --- |
| PUT/s | 126,700; 84,400; 85,100 | 125,300; 78,600; 74,100 |
| CPU µs per PUT, whole process | 124; 161; 161 | 147; 211; 219 |
| Table bytes written per PUT and replica | 650; 640; 610 | 904; 837; 888 |
| Live heap per store, with caches, MiB | 114 to 119 | 270 to 302; 151 to 154 when idle |

Single runs gave 43,000 GETs of old keys and 11,700 pages per second. Moving a range of 632 MB took 17.5 s, and its slowest PUT meanwhile 37 ms.

## Release 0.3.0

The machine had memory for only 100 million entries, and 12 cores. CPU then limits both cells, and the large one keeps 76%. The CPU times above predict 74 to 84% for that case.

The benchmark's stores have no change log, so I also split a development cluster into 10,000 ranges. Run side by side, an index node of 0.2.0 took 3.3 to 4.1% of a core
in periods of 10 s, and one of 0.3.0 took 3.6 to 4.5%. Each had two higher periods out of twelve: 8.0 and 8.3%, against 17.1 and 5.8%. The first coincides with the first audit.
The change log's passes over all replicas are a ninth of the samples.
