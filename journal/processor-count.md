# Processor count, TLS and other CPU costs of a PUT

**Partly superseded:** a [later scaling](adaptive-gomaxprocs.md) of `GOMAXPROCS` was kept.

## Problem

At 2,500 PUT/s of the main job on twelve development nodes, about 40% of the servers' samples were context
switches, wake-ups and `sysmon`. While a Go processor is idle, the runtime wakes a thread for almost every
goroutine that becomes runnable. `tristore dev` gives each node four processors. Two were cheaper, but a client
that uses one endpoint needs more than two.

## Options

Six alternating runs on an idle 32-core AMD EPYC virtual machine, at commit `1d55a2d`'s policy. Cells are the
median and range. The photo mix has 2,048 connections and is limited by the disk. The main job is 3,000 PUT/s
with 20 ms between sites, and its CPU time is per operation.

| Variant | Photo mix, CPU µs | Main job, CPU µs | PUT/s of 4 KiB | One endpoint, PUT p99 in ms |
| --- | --- | --- | --- | --- |
| **Four processors** | 1,624 (1,520–1,863) | 1,930 (1,783–2,070) | 87,400 (64,200–97,700) | 169 (157–219) |
| Two processors | 1,443 (1,274–1,593) | 1,829 (1,676–1,981) | | |
| Scaled with CPU usage | 1,490 (1,309–1,638) | 1,800 (1,568–2,033) | 73,300 (61,900–81,000) | 282 (247–331) |
| Scaled, and profile-guided optimization | 1,457 (1,367–1,629) | 1,729 (1,666–1,799) | 76,700 (59,200–80,400) | |
| Scaled, and no TLS between nodes | 1,313 (1,188–1,410) | 1,507 (1,473–1,803) | | |
| Scaled, and a timer slack of 600 µs | 1,294 (1,233–1,532) | 1,533 (1,477–1,783) | | |

**Scaling `GOMAXPROCS`** (commit `1d55a2d`) samples the process's CPU time every 100 ms. Its first version followed
the highest of ten samples. Single bursts then kept the count high, and two of three saturated runs used 23% more
CPU than with four processors. The second version follows an average. It saves 8%, but a saturated process runs
below the count that it could use: small PUTs lose 16% of their rate, and the p99 through one endpoint rises by
two thirds. It was removed.

**Profile-guided optimization** gained nothing outside the ranges, because the time is in assembly and in the
kernel. It would make every clean build recompile the standard library.

**No TLS** is the upper bound of what encrypting each object once at the gateway could gain: 12 to 16%, less the
one pass of AES-GCM that would remain. That design needs a key whose loss destroys all data, and leaves the shards'
integrity on the network to checksums that anyone can recompute. It was not built. The kernel's TLS, which uses
512-bit AES instructions, was not available on these machines.

**A larger timer slack** saves 13 to 15%. It applies only to `tristore dev`, so it would improve the benchmark and no
real cluster, and 1 ms had already slowed serial PUTs ([single-machine-roofline.md](single-machine-roofline.md)).
It stays at 200 µs.

## The disk, again

I suspected that each synced append wrote an inode and an extent block, and that larger preallocations would save
one. A trace of block requests showed one metadata write per append with 8 MiB of preallocation, more with 256 MiB,
and one with `O_DSYNC`. Three alternating runs of 36 appenders with units of 300 KiB gave 1,166 to 1,245 MB/s,
1,168 to 1,442 and 1,173 to 1,362, on a busy machine. Nothing was changed.

In the six runs above, 36 plain appenders with units of 700 KiB wrote 3,844, 2,204, 2,375, 2,040, 2,172 and 1,898 MB/s.
The cluster reached 8,626, 6,639, 5,524, 5,736, 5,749 and 4,864 PUT/s directly afterwards, which at 2.03 bytes per
byte is 73, 98, 76, 91, 86 and 83% of that. The disk's speed varies by a factor of two on one machine, and the photo
rate follows it.

`klauspost/crc32` 1.3.0 has an AVX-512 kernel for CRC32C, but its source disables it.
