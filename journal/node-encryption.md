# Encryption between nodes

**Partly superseded:** shard payloads now travel [outside the record layer](sealed-payloads.md), with the standard library's cipher.

## Problem

A PUT of the main job, with its share of the reads, passes 400 KB through AES-GCM on the gateway and again on storage nodes. The cipher was
7% of the profile of each, and `crypto/tls` added two copies in each direction. Go's AES-GCM uses 128-bit instructions only.

## Options

| Option | Result |
| --- | --- |
| The kernel's TLS | These kernels lack `CONFIG_TLS`. |
| Replacing the cipher inside `crypto/tls` through `go:linkname` | Not built: it depends on the layout of a private struct, and keeps the copies. |
| Custom framing with exported keys | Not built: it would no longer be TLS, so no other implementation could check it. |
| Rejected: the handshake in `crypto/tls`, and a custom TLS 1.3 record layer | One copy to send, and none to receive a payload. The wire format is unchanged. |
| Rejected: AES-128-GCM in assembly, with VAES and VPCLMULQDQ | 7,835 against 2,777 MB/s for records of 16 KiB, and 213 against 157 ns for 64 bytes, in one run on a busy machine |

Commit `f5735dc` has the last two, with tests against `crypto/cipher` and `crypto/tls`.

## Measurements

Two clusters of `test/cost` ran side by side on 12 cores, twice: three gateways at 167 PUT/s each, 36 storage nodes, 18+18, ext4. The builds closed a stripe
every 100 ms and injected no delay, so that frames took the path that they take between machines. Figures are µs per PUT, for both changes together.

| Role | `crypto/tls` | Custom record layer and cipher |
| --- | --- | --- |
| Gateway | 2,069; 1,930 | 1,790; 1,728 |
| Storage | 1,959; 1,791 | 1,587; 1,533 |
| Units per PUT | 2.60; 2.53 | 2.35; 2.44 |

The newer build happened to get fewer videos, so the table overstates its gain. The profiles suggest about 7% on gateways and 9% on storage nodes.
GETs of 4 MiB took 8,749 and 8,183 µs, against 10,143 and 10,604 in release 0.2.0.

## Decision

`crypto/tls` stays. About 300 µs per PUT do not justify cryptography that has had no security review, and that this project would have to maintain.
