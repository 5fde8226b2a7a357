# One large download

## Problem

One large GET was about a quarter slower than in 0.4.0, and one large PUT was reported slower too. Decryption was the suspect.

- **GET: confirmed.** The request's goroutine copied, verified, decrypted and wrote each piece in turn, and the cipher's 3 GB/s added a third to that.
- **An object of parts had a second cause.** The window was eight records, and a part of 8 MiB has records of 1 MiB. That allows 400 MB/s at 20 ms. The tags of encryption add a ninth, tiny record, which took an eighth of the window.
- **PUT: not confirmed.** It was as fast as in 0.4.0 before this change, and is bound by MD5, which is serial.

## Decision

- A download that has sent 16 MiB without a delay decrypts on the goroutines of its reads. A read takes that path if it has whole chunks of one part, and any other read takes the serial one.
  The plaintext then passes through memory instead of the cache, so at most two downloads of a gateway do this. More of them keep all processors busy anyway.
- Such downloads also share 48 MiB of read-ahead, with the default `memory_limit`, in up to 64 reads each. A phone never gets that far.
- The ordinary window has nine records.

Overlapping only the next piece with the write was not built. By arithmetic, decoding alone takes as long as the whole loop of 0.4.0.

## Measurements

`scripts/benchmark-large-object` on 32 AMD EPYC cores, with drives in memory, in ms. 0.4.0 and the change alternated three times, and the code before the change ran once. The first run of 0.4.0 was the machine's first.

| Case | Between sites | 0.4.0 | Before | After |
| --- | --- | --- | --- | --- |
| GET 512 MiB | 0 | 410; 360; 387 | 471 | 285; 264; 266 |
| | 20 ms | 605; 528; 567 | 656 | 504; 397; 443 |
| GET of 64 parts of 8 MiB | 0 | 470; 492; 611 | 550 | 318; 300; 296 |
| | 20 ms | 1,566; 1,586; 1,568 | 1,765 | 498; 434; 469 |
| PUT 512 MiB | 0 | 1,437; 855; 871 | 803 | 812; 837; 824 |
| | 20 ms | 1,064; 856; 944 | 866 | 915; 844; 860 |
| PUT 8 MiB | 0 | 39; 24; 22 | 17 | 21; 19; 18 |
| | 20 ms | 88; 82; 84 | 74 | 78; 73; 76 |
| GET 8 MiB | 0 | 14; 15; 16 | 12 | 18; 15; 15 |
| | 20 ms | 59; 53; 56 | 56 | 61; 55; 56 |
| A range of 8 MiB | 0 | 17; 14; 11 | 15 | 23; 17; 14 |
| | 20 ms | 53; 53; 53 | 73 | 61; 57; 58 |

The rows without distance show mostly the gain of parallel decryption, and the parts at 20 ms that of the window. The two were not timed separately.

## Open

A range of 8 MiB still takes 3 to 5 ms longer than in 0.4.0, which is its serial decryption. It has no [prefetch](read-prefetch.md), and neither does most of any large object: that would save one round trip only if it
covered every record of the range, before the download is admitted.
