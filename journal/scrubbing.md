# Scrubbing

## Problem

Every block must be read once per period, and parity checked against data. At 8 PB of shards and 14 days that is
6.6 GB/s. Trailers are checked at the drive for free, but a parity check needs all slots in one place, and two thirds of
them are in other sites.

## Checking parity

The traffic figures are computed, not measured.

| Option | Inter-site traffic at full scale | Finds wrong parity |
| --- | --- | --- |
| Trailers only | about 0 | No |
| Compare each unit with the checksum in its header | about 0 | Not if the encoder was wrong: the checksum is computed from its output |
| Send all blocks to the maintainer | 35 Gbit/s | Yes |
| Each site sends partial sums of the syndromes | 35 Gbit/s or more: there are `n − k` syndromes | Yes |
| **Each drive sends the XOR of a window's blocks** | 0.14 Gbit/s | Yes, unless two errors in one window cancel exactly |

The code is linear and works column by column, so the XOR of 256 code words is a code word. A drive returns 4 KiB per MiB.
The CRCs cannot serve instead: a CRC does not commute with multiplication in GF(2^8). After a mismatch the maintainer
fetches the whole extent and finds the wrong units by their checksums.

## Parity that was wrong from the start

It was first only reported, because repair must reproduce the header's checksum.

| Option | Verdict |
| --- | --- |
| Rewrite the unit and the header in every slot | It modifies sealed files, with no atomicity across drives. |
| Mark the extent unrecoverable, which also moves its records | A false critical finding, and a scan of the whole index. |
| **A flag in the extent row, treated like a two-site geometry** | The collector's rewrite exists, and chunk checksums verify what it copies. |

A test of that showed a worse case. If a data drive was lost before the scrub, repair and the last resort of a read always
decoded from the lowest slots. With the wrong unit among them they declared the stripe lost, although five spare units
were sound. After a checksum failure on units that are no code word, they now decode again without each unit in turn. That
also recovers a data unit that changed after the parity was computed. Two wrong units among the sources are not recovered.

The first test of this went through a whole cluster and passed without the fix; it was replaced by tests of the reader.

## Finding lost files quickly

A period of 14 days is too long for a drive that returns with last week's filesystem. Sealed files are trimmed to the
sealed length, so a listing shows absent and truncated files without reading any. The inventory runs once a minute for a
small group, every 8 minutes for one of 2,000 extents, and at once when a drive comes online.

Wrong guess: that a rolled-back file always has another length than the sealed one. The first test of a rollback failed.
Preallocation doubles a file, and the test's extent had two equal stripes, so the old file had exactly the final 86 blocks,
half of them unwritten. Any workload of equal objects can do that. A rolled-back file always lacks its last block, and only
the newest files of a drive can have been open, so the inventory reads the last block of the 16 newest files of a drive
that has returned.

## Drives that do not answer

Marking an extent scrubbed without one slot would let a reboot hide that slot for another period. Waiting for the slot would
stop the scrubbing of its groups for as long as the drive cannot be replaced. The scrubber waits for half a period, and then
records the others.
