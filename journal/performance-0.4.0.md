# What the fixes of 0.4.0 cost

Release 0.3.0 (`f194536`) and commit `0c03a35` ran alternately, three times each, on an otherwise idle 32-core AMD EPYC virtual machine.
Each run started `tristore dev --site-rtt 20ms`, and then these steps:

```sh
tristore bench --rate 1000 --warm-up 2s --duration 10s --history FILE
tristore bench --workload put --size 4KiB --concurrency 1024 --duration 5s
tristore bench --workload delete --size 1KiB --preload 60000 --preload-concurrency 1024 --concurrency 512 --duration 3s
tristore bench --workload put --size 8MiB --concurrency 24 --duration 3s
```

| Step | Figure | 0.3.0 | With the fixes | Change of the median |
| --- | --- | --- | --- | --- |
| Main job | PUT p50, ms | 110, 110, 110 | 130, 133, 124 | **+19%** |
| | PUT p99, ms | 190, 190, 190 | 207, 207, 207 | +9% |
| | GET p99, ms | 59, 57, 57 | 54, 54, 56 | -5% |
| | Server CPU per operation, µs | 2,943, 2,688, 2,791 | 3,136, 3,183, 2,806 | +12% |
| PUT of 4 KiB | Server CPU per operation, µs | 462, 413, 430 | 576, 595, 504 | **+34%** |
| | Operations per second | 8,186, 8,238, 8,307 | 8,205, 8,165, 8,284 | 0% |
| DELETE | Server CPU per operation, µs | 329, 338, 332 | 619, 529, 472 | **+59%** |
| | Operations per second | 10,168, 10,105, 10,131 | 9,748, 9,940, 9,996 | -2% |
| PUT of 8 MiB | MB/s | 1,212, 1,081, 1,003 | 1,073, 1,098, 934 | -1% |
| All | Peak memory of all nodes, MiB | 4,167, 4,355, 4,151 | 5,378, 5,443, 5,590 | **+31%** |

Every run of the main job met the objective, and its history had no violation. No step saturated the machine, so the highest rate was not measured.

The likely cause of the cost of DELETE is that all nine replicas now [read the row and write it to the change log](bug-undelete-misses-deletions-silently.md).
That of PUT is that they [read the previous row](bug-delayed-put-keeps-last-modified.md). At `7bcc1e7`, before that fix and many others, the main job took 2% more CPU than with 0.3.0, and a PUT of 4 KiB 3% more.
The higher median of the main job's PUTs is one round trip. By the code, a PUT needs a second commit after its range has deleted an object of the same second.
The fixes were not measured one by one.
