# Erasure codec

**Partly superseded:** this entry is about Reed-Solomon. [local-parity.md](local-parity.md) adds the present codes, and replaces the Lagrange formula.

## Problem

Every PUT is encoded on a gateway that is busy with other requests, so the codec must be fast on one
goroutine. `klauspost/reedsolomon` v1.14.2 has GFNI kernels for at most 10 inputs and 10 outputs, and for
wider codes it uses them only when it also starts goroutines. Degraded reads and repair decode from an
arbitrary choice among 36 slots, for which the library inverts a matrix and caches it without eviction.

All figures: `go test -bench . ./internal/erasure`, AMD EPYC with AVX-512 GFNI, three runs, while other
jobs kept about 20 of the 32 cores busy. Encoding rates count data bytes, with 64 KiB shards.

## Encoding

| Option | 6+6 | 12+12 | 18+18 |
| --- | --- | --- | --- |
| Library, one goroutine | 24.8–29.9 GB/s | 1.5–3.6 | 1.8–2.3 |
| Tiles of at most 10×10, 16 KiB of columns at a time | 16.7–20.0 | 6.4–6.5 | 5.0–5.6 |
| Tiles, 32 KiB at a time | | 7.9–8.4 | 5.7–7.2 |
| **Tiles, whole shards** | as the library | 9.3–10.9 | 7.2–8.8 |

Each tile is a small library encoder with a custom matrix. The first tile of a set of outputs calls
`Encode`. Later tiles must add to the outputs, and the only public entry to those kernels is `DecodeIdx`.

Wrong guess: I cut the shards into 16 KiB columns to keep them in the L2 cache between tiles. That was
slower at every size, also with 228 KiB shards (4.2–4.6 GB/s against 6.3–9.6 for 18+18), because
`DecodeIdx` builds its matrix rows again on every call. The chunking is gone.

18+18 needs three times the multiplications per byte of 6+6, so its roofline is about 9 GB/s. It costs
about 21 µs per 160 KB PUT. A kernel of our own with 18 accumulators could gain 5 µs at most; not built.

## Decoding

The library's default matrix is polynomial evaluation at the points 0 to n−1, which a test confirms. The
factor of each source is therefore a Lagrange basis polynomial, computed in O(k) table lookups.

| One shard of 18+18 | 4 KiB | 256 KiB |
| --- | --- | --- |
| Library, without the inversion cache | 16.6–18.0 µs | 182–210 µs |
| **Lagrange coefficients** | 3.4–4.0 µs | 194–214 µs |

Three properties came with it at no cost:

- A partial sum is the same loop over a subset of the sources.
- A two-site geometry is the same code with other evaluation points.
- The coefficients add up to one, so a field that is replicated in every unit is a code word. Repair
  decodes windows without knowing the stripe boundaries, and the unit headers come out intact.
