# What the fixes of 0.4.0 cost

Release 0.3.0 (`f194536`) and commit `7bcc1e7` ran alternately, three times each, on an otherwise idle 32-core AMD EPYC virtual machine.
Each run started `tristore dev --site-rtt 20ms`, and then these three steps:

```sh
tristore bench --rate 1000 --warm-up 2s --duration 10s --history FILE
tristore bench --workload put --size 4KiB --concurrency 1024 --duration 5s
tristore bench --workload delete --size 1KiB --preload 60000 --preload-concurrency 1024 --concurrency 512 --duration 3s
```

| Step | Figure | 0.3.0 | With the fixes | Change of the median |
| --- | --- | --- | --- | --- |
| Main job | Server CPU per operation, µs | 3,005, 3,072, 2,956 | 3,037, 3,180, 3,080 | +2% |
| | PUT p99, ms | 190, 195, 190 | 190, 190, 190 | 0% |
| | GET p99, ms | 60, 57, 58 | 57, 58, 58 | 0% |
| PUT of 4 KiB | Server CPU per operation, µs | 486, 468, 455 | 475, 495, 483 | +3% |
| | Operations per second | 8,042, 8,106, 7,999 | 8,072, 7,964, 7,897 | -1% |
| DELETE | Server CPU per operation, µs | 354, 363, 347 | 635, 544, 546 | **+54%** |
| | Operations per second | 10,016, 9,978, 10,010 | 9,451, 9,669, 9,772 | -3% |

Every run of the main job met the objective, and its history had no violation. No step saturated the machine, so the highest rate was not measured.

The likely cause of the cost of DELETE is that all nine replicas now [read the row and write it to the change log](bug-undelete-misses-deletions-silently.md).
The fixes were not measured one by one.
