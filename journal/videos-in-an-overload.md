# Videos in an overload

## Problem

At twice the capacity of a link or of the drives, large objects took over 5 s in three of six runs of `test/overload`. I suspected the
[earlier window limits](slow-drives.md) and the [confirmation by latency](photo-put-regression.md#false-overloads). The code before them misses as often.

## Cause

The slow uploads are videos of 20 to 50 MB, whose parts arrive at once. Traces of every stripe showed that they were admitted while small uploads were being refused,
but the limiter of large ones had no overload. A gateway gets only a few large uploads per second, so that limiter began up to 4 s late, and stopped after any 2 s without a refusal.

The video then waits in the gateway's queue. Large records got about 11 MB/s with limited drives and 19 MB/s with a limited link, and the last of a 48 MB video waited 4 s for its stripe.

## Options

One run of 30 s each with a limited link and the same seed:

| Change | Slowest large PUT, s | Videos admitted whole |
| --- | --- | --- |
| None | 4.9 | 1 |
| W: the window of 11 MiB as soon as 8 MiB are queued | 4.4 | 2 |
| W, and O: records queue in the order of admission | 4.3 | 3 |
| The overload of large uploads lasts as long as that of small ones | 4.8 | 1 |
| **I: it also begins at the first delay above the target** | 1.6 | 0 |
| I, W and O | 1.5 | 0 |

## Old and new

Eleven runs of 25 or 30 s for each version, six with a limited link and five with limited drives. All versions got the same seeds and rates on one machine, with up to six clusters side by side.

| Version | Runs over 5 s | Slowest large PUT, s | Slowest large GET, s | Videos admitted whole, of 57 |
| --- | --- | --- | --- | --- |
| `eaf4f5f`, before the suspected changes | 3 | 6.2 | 9.8 | 13 |
| With those changes | 2 | 6.8 | 6.5 | 10 |
| **I** | 0 | 3.3 | 3.4 | 1 |
| I, W and O | 0 | 3.4 | 4.5 | 2 |

**The change refuses more videos, and makes none faster.** The benchmark does not retry, so one refused part fails its video. Large GETs were probably faster only because
fewer videos existed. boto3, which retries, uploaded three of three videos of 33 MB during a link's overload, in 7 to 10 s. Without the change, two of four succeeded, in about 5 s.

With random seeds and a measured peak, three of five runs exceeded 5 s without the change, and two of seven with it. Goodput was 98 to 115% and 91 to 108% of the peak.
That is 28.7 to 29.2 and 28.9 to 29.1 MB/s on the link, and 64 to 70 and 63 to 71 MB/s on the drives.
Two further pairs of link runs had 6.0 s without and 2.1 s with the change, and 8.3 and 7.5 s.

## Open

- All three misses with the change (5.3, 6.0 and 7.5 s) were videos of the first 1.5 s, which is about the time that the detection of an overload takes.
- The GET of a video can take over 5 s from overloaded drives. Nothing here changes reads.
- The admitted parts of a refused video are written in vain, unless the client retries.
