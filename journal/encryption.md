# Encryption at rest

**Decision.** The gateway encrypts each object or part as one stream of 16 KiB AES-GCM chunks under a random data key. The row holds that key
and the user metadata in one envelope under a cluster key. [The master key](master-key.md) protects the cluster keys.

## Problem

A data drive held photos in clear text, and an index drive held metadata and secret keys. The budget was 3% of the main job's CPU and 80 bytes per row.

## Options

Only the chosen ones were built. The others were rejected by reasoning.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| What is a chunk relative to? | The object or part | The record. Slow uploads cut records anywhere, and the repacker joins them without a key. |
| Chunk size | 16 KiB stored, 0.1% of tags | 64 KiB, like the checksums. A stalled client would hold up to 64 KiB that cannot be reclaimed, in place of 16. |
| Which size is the power of two? | The stored one, so records of 1 and 4 MiB stay whole chunks | The plaintext. Every 16 KiB write to a slow client would then carry a partial chunk. The price: an 8 MiB part has a ninth, tiny record. |
| Where does the cipher run? | From the buffer of the socket read into the record, in place of the copy that was there. MD5 keeps the read buffers until it has hashed them. | Over the record itself. The MD5 of a photo is computed in lanes after its stripe is sent, and needs the plaintext; hashing first would be scalar. From the record into a second buffer, as in 261b4f9: one more pass over every byte. |
| What if a read ends within a chunk? | The gateway reads on to the end of that chunk, so records are whole chunks. | Keeping the partial chunk. It costs a copy, and a body of unknown size could end after its last record was closed. |
| Nonce of the envelope | A 16-byte salt derives a key per envelope. | A random 12-byte nonce under the cluster key, whose limit is 2^32 messages; the design target has 25 billion. |
| Metadata | In the envelope: 76 bytes per row in all | A ciphertext of its own, whose nonce and tag exceed the 80 bytes |

## Cost

`scripts/benchmark-main-job` at 1,500 PUT/s, on 8 of 32 AMD EPYC cores, cc377a52 and 07ea5c9c alternately:

| | Clear text | Encrypted |
| --- | --- | --- |
| Server CPU per operation, µs | 2,915; 2,070; 1,857; 1,934 | 2,134; 1,936; 1,855; 1,938 |
| PUT p50, ms | 101; 85; 85; 85 | 85; 87; 85; 87 |
| GET p50, ms | 37; 33; 33; 33 | 33; 32; 32; 33 |

The first runs were disturbed. The last two pairs differ by 0.2% at most, but runs of one commit differ by 4%, so this does not resolve the limit of 3%.
A run took 1.3 s longer, because a new cluster archives its first key before it is ready.

Shares within one profile have less noise. An encrypting cluster and one with the data keys disabled ran side by side at 2,400 PUT/s, three times, with about 54,000 samples of their processors each:

| % of the samples | Clear text | Encrypted |
| --- | --- | --- |
| The cipher | 0 | 3.45; 3.38; 3.54 |
| Keys and envelopes | 0.09; 0.09; 0.08 | 0.45; 0.43; 0.47 |
| All code that receives and sends content, with those two | 6.44; 6.50; 6.51 | 9.87; 8.97; 9.97 |
| What encryption adds, if the other code costs the same | | 3.8; 2.7; 3.8 |

**Encryption costs about 3.4%, so the budget of 3% is narrowly missed** on one machine. These runs already decrypt a cached record without copying it first. The rest is `crypto/cipher` at about 3 GB/s. Prefetching its input or
output made a microbenchmark no faster, and mostly slower. A cache of plaintext, or a key of 128 bits, would each give up a property that matters more than half a percent.

On the tree of commit 261b4f9, with the second buffer: `measure cost -rate 800 -warm-up 4s -window 12s` (2,400 PUT/s, 32 AMD EPYC cores, drives in memory), f01ec36 and 2e13dcd alternately:

| | Clear text | Encrypted |
| --- | --- | --- |
| CPU per PUT, all roles, µs | 5,731; 3,465; 3,475; 3,513 | 3,435; 3,625; 3,442; 3,611 |
| Of that, the gateway | 1,519; 1,303; 1,315; 1,330 | 1,316; 1,428; 1,356; 1,414 |
| PUT p50 / p99, ms | 105/161; 101/149; 101/153; 101/153 | 101/153 in all four |

The first run was disturbed. Without it, the medians differ by 1.5% in all, and by 70 µs in the gateway. The cipher alone took 64 µs for
160 KB on a busy 2.8 GHz Xeon. A new cluster is ready about 1 s later, because it archives its first key; retrying sooner did not shorten that.

## Pitfalls

- Letting the last record exceed 1 MiB of plaintext saved a record for an 8 MiB part, but moved its buffer to the memory pool of large records, where a burst was refused.
- A restarted gateway took its empty map for that of a cluster without keys, and wrote clear text. Only a direct caller of the store could reach that, because S3 requests need the map for their signatures. Repeating the rotation test found it.
- Four tests found shard files by their content, and one relocated a row to an equal object's bytes, which now have another key.

## Recovery

A recovery finds the repacked copies of lost locators by their checksum seeds, and otherwise by the ETag, which ciphertext never matches. It now decrypts with the row's keys,
through the decoder of GET. Authentication also rejects a wrong order at its first part, without part checksums: eight parts in reverse order match, which fails in clear text.
The command needs `master-key.json` only for that search, and fails without it, because the release would delete the copies.

## Checks

- The 16 SSE-S3 tests of ceph/s3-tests that are in scope pass on real processes.
- The upgrade from 0.4.0 under load, with a rollback, `master-key create` and `master-key rotate`, passed with 75,289 checked operations.
- Three rotations under load, each followed by the kill of a site, and then a recovery from empty index directories, lost nothing in three runs of about 23,000 operations.
  The first run still failed: during the recovery, the scrubber logged an undecodable object extent. Its files were not kept, and the cause is not proved.
  The likely one needs no encryption: with a `quarantine_period` of 1 s, control's log can lose both the quarantine and the deletion of an extent.
- A test built a multipart row without envelopes, and its GET returned ciphertext. A read now requires that the records have the stored size which the row implies.
- Three tests of short erasure periods relied on changing the period before the first spare extents were allocated, which the slower start reversed. Those spares now count from the change.

## Limits

The secrets that an upgraded cluster stored in clear text stay in control's files until Pebble compacts them, so the runbook rotates those keys.
The plaintext that waits for MD5 has no reservation. The hash queue starts each further digest beyond 16 MiB, and a slow client's at once.
The uploads that a metadata recovery loses can no longer be salvaged from their bytes, because their keys were in the lost rows.
