# What the fixes of 0.4.0 cost

Release 0.3.0 (`f194536`) and commit `424df50` ran alternately, three times each, on an otherwise idle 32-core AMD EPYC virtual machine.
Each run started `tristore dev --site-rtt 20ms`, and then these steps:

```sh
tristore bench --rate 1000 --warm-up 2s --duration 10s --history FILE
tristore bench --workload put --size 4KiB --concurrency 1024 --duration 5s
tristore bench --workload delete --size 1KiB --preload 60000 --preload-concurrency 1024 --concurrency 512 --duration 3s
tristore bench --workload put --size 8MiB --concurrency 24 --duration 3s
```

| Step | Figure | 0.3.0 | With the fixes | Change of the median |
| --- | --- | --- | --- | --- |
| Main job | PUT p50, ms | 114, 110, 108 | 130, 130, 124 | **+19%** |
| | PUT p99, ms | 195, 195, 190 | 203, 207, 207 | +6% |
| | GET p99, ms | 59, 58, 56 | 55, 54, 57 | -5% |
| PUT of 4 KiB | Server CPU per operation, µs | 579, 423, 410 | 577, 495, 552 | **+30%** |
| | Operations per second | 7,737, 8,389, 8,225 | 8,076, 8,409, 8,334 | +1% |
| DELETE | Server CPU per operation, µs | 342, 328, 298 | 576, 456, 528 | **+61%** |
| | Operations per second | 10,115, 10,161, 10,282 | 9,695, 10,058, 9,940 | -2% |
| PUT of 8 MiB | MB/s | 1,268, 726, 1,186 | 1,105, 655, 943 | **-20%**, within the spread of the runs |

Every run of the main job met the objective, and its history had no violation. No step saturated the machine, so the highest rate was not measured.

The likely cause of the cost of DELETE is that all nine replicas now [read the row and write it to the change log](bug-undelete-misses-deletions-silently.md).
That of PUT is that they [read the previous row](bug-delayed-put-keeps-last-modified.md). At `8907d93`, the main job took 10% more server CPU than with 0.3.0; that figure was not recorded in these runs. At `7bcc1e7`, before that fix and many others, the main job took 2% more CPU than with 0.3.0, and a PUT of 4 KiB 3% more.
The higher median of the main job's PUTs is one round trip. By the code, a PUT needs a second commit after its range has deleted an object of the same second.
The fixes were not measured one by one.
