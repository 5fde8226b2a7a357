# Local parity

## Problem

With Reed-Solomon, one unavailable unit costs `k` reads, and so does a hedge. With a site down, a GET on 18+18 read 4.8 bytes
from drives per byte returned. Repacked extents need widths up to 144, where that would be 84 reads.

Slots now form triples, one slot per site, in which each shard is determined by the other two. The remaining `h = 2m − k`
parity shards are global, where `m` is the number of slots per site.

## Which code

| Option | After a site | Verdict |
| --- | --- | --- |
| Two Reed-Solomon codes of length `m`, and their sum | Tolerates `h/2` more drives | Rejected on paper |
| Random global checks over GF(2^8), found by search | About 1 in 256 patterns of `h` drives fails, and at widths from 63 some smaller ones too | Not built. Every margin needs Gaussian elimination, and the worst case of a wide code cannot be enumerated. |
| **Linearized Reed-Solomon** (Martínez-Peñas and Kschischang, 2019) | Tolerates any `h` | Chosen |

The chosen code is maximally recoverable: the only dependency among `k` slots is a complete triple. The rank of a slot set is
therefore its size minus its complete triples, which takes a few shifts and population counts. No triple is complete without a
site, so the durability rule, the fencing rule and the outage risk are exactly those of Reed-Solomon, and their code is unchanged.
`CanAcknowledge` takes 34 ns. Decodability, margins, sealing, salvage and the choice of sources use the rank.

GF(2^8) has room for 15 triples. Wider codes use GF(2^16), built as pairs of bytes so that the same kernels serve: a sum is
ω times the sum with the coefficients' high bytes, plus the sum with their low bytes.

One Newton interpolation gives the coefficients of all codes. It replaced the Lagrange formula of
[erasure-codec.md](erasure-codec.md), and is slower: a decode of 4 KiB from 18 sources takes 8 µs, against 3.4 to 4.0 there. From a
triple it takes 0.75 µs.

## What it costs in risk

The outage risk is the probability that any object is unreadable with a site down and 150 of the other 6,000 drives failed. The other columns
are the share of groups that are undecodable, as local parity / Reed-Solomon, in 1,000 random trials on the output of `placement`
(60 machines per site for racks; one machine per slot for machines).

| Code | Outage risk, both | Any drives | A rack in each of two sites, of 2 | A rack in every site, of 2 | of 3 | of 4 | A third of all machines |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 6+6 | 99% | 4 / 6 | 0 / 0 | 35% / 0 | 6.7% / 0 | 0 / 0 | 0 / 0 |
| 12+12 | 9.1% | 7 / 12 | 0 / 0 | 57% / 0 | 2.1% / 0 | 0 / 0 | 0.06% / 0 |
| 18+18 | 0.257% | 10 / 18 | 0 / 0 | 76% / 0 | 2.0% / 0 | 0 / 0 | 0.03% / 0 |
| 34+29 | 0.076% | 13 / 29 | 0.3% / 0 | 100% / 100% | 7.4% / 0 | 0.02% / 0 | 2.6% / 0 |
| 54+42 | 0.029% | 16 / 42 | 5% / 0 | 100% / 100% | 27% / 0 | 0.02% / 0 | 23% / 0 |
| 84+60 | 0.030% | 19 / 60 | 34% / 0 | 100% / 100% | 81% / 0 | 1.1% / 0 | 80% / 0 |

With 3 or 4 racks per site, a rack in each of two sites never mattered. On 6+6, 5 of 12 machines make 4.4% of the groups undecodable.
With only three machines per site, one of them holds two slots, and 3 of the 9 make 2.3% undecodable. Reed-Solomon survives both.

So the price is paid when a quarter to a third of the hardware fails at once, spread over the sites. The promise is a site and a
drive, and the required scenario is a site outage, where nothing changes. All widths therefore use local parity. It is closest for
6+6, which gains only 2 reads against 6; one code for all widths also means that the small fault tests run what large clusters run.

## Reads

`TestReadAmplificationWithoutASite`: 300 records of the photo mix up to 600 KB, each read once. Cells are drive requests per read, and bytes
requested per byte returned.

| Code | Records written at once | Healthy | A site down | And 2.5% of the slots rebuilding |
| --- | --- | --- | --- | --- |
| 18+18 Reed-Solomon | 20 | 3.1, 1.04 | 12.6, 4.84 | 12.7, 4.94 |
| **18+18** | 20 | 3.1, 1.04 | **3.6, 1.23** | 4.7, 1.63 |
| 18+18 Reed-Solomon | 1 | 9.7, 1.04 | 18.2, 1.48 | |
| **18+18** | 1 | 9.7, 1.04 | 10.0, 1.06 | |
| **54+42** | 20 | 5.8, 1.06 | 6.3, 1.16 | |

The last row and column are from temporary variants of the test. In that column, one unit in 30 has lost two slots of its triple, and needs `k` sources.
Consecutive data shards share a triple, so a read that spans both has already fetched one of its two sources.

A hedge asks the triple first, and `k` other slots only if that is late too. Two slow drives in one triple thus cost a second hedge delay.

## Encoding

`go test -bench Encode ./internal/erasure`: GB/s of data on one core, the range of three runs, at a load average near 70 on 32 cores.

| Code | 4 KiB units | Reed-Solomon | 64 KiB units | Reed-Solomon |
| --- | --- | --- | --- | --- |
| 6+6 | 12.2–14.6 | 12.4–15.5 | 24.9–33.9 | 24.9–33.8 |
| 12+12 | 4.3–5.8 | 4.3–4.9 | 14.1–16.2 | 9.6–14.1 |
| 18+18 | 4.1–7.7 | 3.3–5.2 | 11.6–15.0 | 6.7–9.5 |
| 34+29 | 1.7–2.2 | 1.8–2.9 | 3.9–5.7 | 4.6–6.1 |
| 54+42 | 1.5–2.3 | 1.1–1.7 | 3.3–5.1 | 2.8–4.1 |
| 84+60 | 1.1–1.8 | 0.7–1.1 | 2.8–3.7 | 1.7–2.4 |

Two first attempts were slower:

- 6+6 computed 2 global and then 4 local shards, and reached 15–18 GB/s against 26 with 228 KiB units. One tile reads the data
  once, so a code that fits one tile now computes all parity from the data.
- The wide codes reached 1.6–2.2 GB/s with 64 KiB units, because every local shard needed the scalar multiplication by ω. Dividing
  each slot by a suitable code word moves the local coefficients into GF(2^8), and keeps a constant column a code word.

## Outage codes

A stripe in two sites must survive the loss of either and one more drive, so each site holds at least `k + 1` of its 12 slots.
The third column is derived for 2.5% of the drives being absent.

| Code on 24 slots | Bytes per byte | Groups that can write | Slots that a site may skip | Reads for a lost unit |
| --- | --- | --- | --- | --- |
| 9+15 Reed-Solomon | 2.67 | 99.4% | 2 | 9 |
| 10+14 Reed-Solomon | 2.40 | 93% | 1 | 10 |
| **10+14: the same 10+2 in both sites** | **2.40** | 93% | 1 | **1** |
| 11+13 | 2.18 | 54% | 0 | 11 |

11+13 waits for the slowest of 24 drives. The mirrored code computes 2 shards and not 14. It loses data when three pairs fail: with 2.5% of the
drives, 0.01% for 2,000 groups (derived), beside the 0.26% of older extents. A writer falls back to 9+15 if a site lacks two slots, so no group
becomes unwritable. The effect of the smaller allowance on PUT latency was not measured. 6+10 and 2+6 already had `k = m − 2`, and are now mirrored too.

## Repair

| Sources | Reads per byte | Inter-site bytes per byte |
| --- | --- | --- |
| The triple | 2 | 2 |
| Partial sums of the own site and one other | `k` | 1 |

Inter-site traffic is limited to 1.5, so partial sums stay. Repair uses the triple where they would need as many transfers, as for
the first slots of a lost site.

## Evidence

- `TestEveryAcknowledgedStripeSurvivesAnySiteAndAnyDrive` derives the parity checks from the encoder's output. For every site, it
  enumerates every set of `h` more slots up to width 36, and of five (four skipped and one lost) for the wide codes.
- `TestSurplusMatchesRankAndDecoder` compares the rank formula with Gaussian elimination and with the decoder.
- `TestMarginAndDurabilityMatchExhaustiveSearch` covers every slot set of width 12.

## Slot sets

A set of 144 slots is three words in a struct. In messages, the old `uint64` field holds the first 64 slots and a new repeated field the
others, so the rows of narrow groups keep their bytes.
