# Shard payloads outside TLS's records

## Problem

`crypto/tls` copies each byte twice in each direction, and works in records of 16 KiB. In one profile of a development cluster at 600 PUT/s, those copies
had 143 of 3,371 µs per PUT, and the library's framing another 143. [A custom record layer and cipher](node-encryption.md) had been rejected, because the
project maintains no cryptographic primitive.

## Design

The handshake, the frame headers and the messages stay in TLS. A payload of at least 8 KiB follows them as [segments](../docs/formats/rpc.md#sealed-payloads)
of `crypto/cipher`'s AES-GCM. The sender encrypts from the unit into the socket's buffer. The receiver reads into the aligned buffer that the drive writes, and decrypts there.
Only the first 2 KiB, which arrive with the header, are copied.

- **Keys** come from the TLS exporter, one for each direction, and change every 64 GiB. `crypto/tls` itself never changes its keys.
- **Nonces** are counters that are not sent, so a segment that is replayed, reordered or omitted fails. The header is the associated data, and has the length.
- **Segments** have 256 KiB. One seal for a whole payload would need an output buffer of up to 64 MiB, and could not be preempted.
- `crypto/tls` reads ahead, and would swallow the segments. Its socket therefore ends each read within a record.
- A pair of nodes uses it if both hellos name version 6. No cluster version is needed, because nothing outlives the connection.

| Not built | Why |
| --- | --- |
| All frames outside TLS | Small frames have no copies worth saving, and every message would depend on this format. |
| Authentication without encryption | A prototype gained 75 µs more, but record tables hold the objects' keys in clear text. |
| Decrypting from the socket's buffer into the aligned one | It saves a system call, and needs the whole segment in that buffer first, for as long as a slow link takes. |

## Measurements

Side by side on 8 AMD EPYC processors each, at 2,400 PUT/s, which is near the limit. The host withheld processors in the first and third run.

| | Before | After |
| --- | --- | --- |
| µs per PUT | 2,969; 2,987; 3,014 | 2,909; 2,912; 2,900 |
| Of the three gateways | 1,235; 1,311; 1,256 | 1,207; 1,258; 1,167 |
| PUT p99, ms | 463; 340; 2,392 | 463; 219; 2,195 |

All three runs used nearly all of their 8 processors, which compresses the differences. I expected 250 µs from the profile, and measured 60 to 110.
The copies had loaded the caches for the cipher, which now waits for memory itself: `gcmAesEnc` went from 108 to 134 µs in single profiles.
