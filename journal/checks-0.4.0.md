# Checks of the fixes of 0.4.0

Everything ran on one machine. Models that had not written a fix read it and tried to break it on real processes; their finds are among the [bugs](README.md#bugs).

| Check | Commit | Result |
| --- | --- | --- |
| A history under 24 faults, checked by a program that shares no code with `tristore check` | `302a82c` | No violation in 107,162 requests and 11,141 listing pages. All 10,075 keys were read back, also without a site and a drive. |
| A rolling upgrade from the 0.3.0 binary under load: held version, rollback, second upgrade, recovery | `302a82c` | No violation in 108,547 requests, apart from the self-copy bugs of 0.3.0 before cluster version 5 |
| A recovery from the recovery points of 0.3.0 | `302a82c` | Likewise, in 10,613 requests |
| The 305 ceph/s3-tests in scope | `302a82c` | All pass. |
| 96 simulation schedules: 16 each from the seeds 900000, 900100, ... 900500 | `7bcc1e7` | All pass. Three reported an unrecoverable stripe, although every key read back. |
| The 19 scenarios of `-faults.full`, without the random schedules | `aa56812` | 17 passed. The crash points showed [lost log lines](bug-killed-node-lost-log-lines.md), and pass since that fix. `TestHotPrefixSplitsUnderLoad` could not send its 25,000 requests per second at a load average above 100, with a correct history; at `302a82c`, it passed twice on the idle machine. |
| `recover` and then `admin audit`, under 300 PUT/s whose date changed every 7 s, on 9 nodes | Just before `bb267aa` | Both finished while the load ran: in 169 s on an overloaded machine, and in 3 s for 40,208 keys in 203 ranges. |

No such attempt followed these fixes:

- [Deletions in several steps](bug-one-deletion-request-overflowed-change-buffer.md)
- [Abandoned stores are not current](bug-accepted-loss-discarded-last-stores.md)

## Leads

These were seen once or only read, and have no test.

- On links of 1 MB/s with 100 ms between sites, 1,500 concurrent PUTs made control unavailable until at least 40 s after the load, also with 0.3.0.
