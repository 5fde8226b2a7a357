# What the fixes of 0.4.0 cost

Release 0.3.0 (`f194536`) and commit `8907d93` ran alternately, three times each, on an otherwise idle 32-core AMD EPYC virtual machine.
Each run started `tristore dev --site-rtt 20ms`, and then these steps:

```sh
tristore bench --rate 1000 --warm-up 2s --duration 10s --history FILE
tristore bench --workload put --size 4KiB --concurrency 1024 --duration 5s
tristore bench --workload delete --size 1KiB --preload 60000 --preload-concurrency 1024 --concurrency 512 --duration 3s
tristore bench --workload put --size 8MiB --concurrency 24 --duration 3s
```

| Step | Figure | 0.3.0 | With the fixes | Change of the median |
| --- | --- | --- | --- | --- |
| Main job | Server CPU per operation, µs | 3,327, 3,104, 3,089 | 3,240, 3,400, 3,411 | +10% |
| | PUT p99, ms | 195, 190, 195 | 207, 207, 207 | +6% |
| | GET p99, ms | 59, 58, 58 | 57, 55, 54 | -5% |
| PUT of 4 KiB | Server CPU per operation, µs | 554, 467, 477 | 611, 615, 635 | **+29%** |
| | Operations per second | 7,912, 8,096, 8,281 | 8,291, 8,137, 7,696 | +1% |
| DELETE | Server CPU per operation, µs | 370, 343, 360 | 600, 558, 555 | **+55%** |
| | Operations per second | 9,985, 10,074, 10,066 | 9,658, 9,856, 9,844 | -2% |
| PUT of 8 MiB | MB/s | 871, 987, 904 | 658, 957, 884 | -2% |

Every run of the main job met the objective, and its history had no violation. No step saturated the machine, so the highest rate was not measured.

The likely cause of the cost of DELETE is that all nine replicas now [read the row and write it to the change log](bug-undelete-misses-deletions-silently.md).
That of PUT is that they [read the previous row](bug-delayed-put-keeps-last-modified.md). At `7bcc1e7`, before that fix and many others, the main job took 2% more CPU than with 0.3.0, and a PUT of 4 KiB 3% more.
The fixes were not measured one by one.
