# Encryption at rest

**Decision.** The gateway encrypts each object or part as one stream of 16 KiB AES-GCM chunks under a random data key. The row holds that key
and the user metadata in one envelope under a cluster key. Control commits a cluster key, stores the ring on the data drives, and only then lets it be used.

## Problem

A data drive held photos in clear text, and an index drive held metadata and secret keys. The budget was 5% of the main job's CPU and 80 bytes per row.

## Options

Only the chosen ones were built. The others were rejected by reasoning.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| What is a chunk relative to? | The object or part | The record. Slow uploads cut records anywhere, and the repacker joins them without a key. |
| Chunk size | 16 KiB stored, 0.1% of tags | 64 KiB, like the checksums. A stalled client would hold up to 64 KiB that cannot be reclaimed, in place of 16. |
| Which size is the power of two? | The stored one, so records of 1 and 4 MiB stay whole chunks | The plaintext. Every 16 KiB write to a slow client would then carry a partial chunk. The price: an 8 MiB part has a ninth, tiny record. |
| In place? | No: the cipher reads the received buffer and writes a second one, in one pass and with no copy. | In place. The MD5 of a photo is computed after its stripe is sent, 16 at a time, and needs the plaintext. Hashing first would be scalar, and cost more than the encryption. |
| Nonce of the envelope | A 16-byte salt derives a key per envelope. | A random 12-byte nonce under the cluster key, whose limit is 2^32 messages; the design target has 25 billion. |
| Metadata | In the envelope: 76 bytes per row in all | A ciphertext of its own, whose nonce and tag exceed the 80 bytes |
| Order of a new key | Commit, archive, mark as usable | Archive, then commit. The archive expires with the next checkpoint, and only a timeout would ensure that this has the key. Waiting for a checkpoint instead delays every new cluster by seconds. |
| First key of a new cluster | Active at the bootstrap | After every node's proof, as in a rotation. The root secret and the first objects would be in clear text, for ever if one node never starts. |
| No ring at all | | Deriving the cluster key from the master key loses nothing with control, and is less code. But the cluster could then never replace or rewrap one without the other. |

## Cost

`measure cost -rate 800 -warm-up 4s -window 12s` (2,400 PUT/s, 32 AMD EPYC cores, drives in memory), f01ec36 and 2e13dcd alternately:

| | Clear text | Encrypted |
| --- | --- | --- |
| CPU per PUT, all roles, µs | 5,731; 3,465; 3,475; 3,513 | 3,435; 3,625; 3,442; 3,611 |
| Of that, the gateway | 1,519; 1,303; 1,315; 1,330 | 1,316; 1,428; 1,356; 1,414 |
| PUT p50 / p99, ms | 105/161; 101/149; 101/153; 101/153 | 101/153 in all four |

The first run was disturbed. Without it, the medians differ by 1.5% in all, and by 70 µs in the gateway. The cipher alone took 64 µs for
160 KB on a busy 2.8 GHz Xeon. A new cluster is ready about 1 s later, because it archives its first key; retrying sooner did not shorten that.

## Pitfalls

- A body of unknown size can end after the gateway has closed its last record to free memory. The encryptor then still holds a partial chunk, which needs a record of its own.
- Letting the last record exceed 1 MiB of plaintext saved a record for an 8 MiB part, but moved its buffer to the memory pool of large records, where a burst was refused.
- The first design let a ring's archive expire once a checkpoint had the key. But `attest --accept-data-loss` continues from an old replica and ignores checkpoints, so a later key was lost while the index kept its objects. Reading the ring's row from every checkpoint would make a recovery depend on half-deleted ones, so each checkpoint of control archives the ring again, for one more stripe.
- A restarted gateway took its empty map for that of a cluster without keys, and wrote clear text. Only a direct caller of the store could reach that, because S3 requests need the map for their signatures. Repeating the rotation test found it.
- Control that was restored from old copies without a witness had an old ring, and the collector deleted the later key's archive, both as a stray file and as an expired extent. It now reads a catalog extent before it deletes it, and keeps one with a key that control lacks. Never sweeping catalog files would have blocked erasure after every outage. The sweep of moved slots has the same check, and control itself [detects such a restore](rollback-evidence.md#a-restored-control-without-a-witness) if it lacks an extent.
- Four tests found shard files by their content, and one relocated a row to an equal object's bytes, which now have another key.

## Limits

The secrets that an upgraded cluster stored in clear text stay in control's files until Pebble compacts them, so the runbook rotates those keys.
The uploads that a metadata recovery loses can no longer be salvaged from their bytes, because their keys were in the lost rows.
