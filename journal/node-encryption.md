# Encryption between nodes

## Problem

A PUT of the main job, with its share of the reads, passes 400 KB through AES-GCM on the gateway and again on storage nodes. The cipher was
7% of the profile of each, and `crypto/tls` added two copies in each direction. Go's AES-GCM uses 128-bit instructions only.

## Options

| Option | Result |
| --- | --- |
| The kernel's TLS | These kernels lack `CONFIG_TLS`. |
| Replacing the cipher inside `crypto/tls` through `go:linkname` | Not built: it depends on the layout of a private struct, and keeps the copies. |
| Own framing with exported keys | Not built: it would no longer be TLS, so no other implementation could check it. |
| **The handshake in `crypto/tls`, and an own TLS 1.3 record layer** | One copy to send, and none to receive a payload. The wire format is unchanged. |
| **AES-128-GCM with VAES and VPCLMULQDQ** | 7,835 against 2,777 MB/s for records of 16 KiB, and 213 against 157 ns for 64 bytes, in one run on a busy machine |

The cipher makes two passes over a record, which stays in the L1 cache. One fused pass would be faster, but two short loops are easier to review,
and `Open` can check the tag before it decrypts. Tests compare the cipher with `crypto/cipher` at every length up to 1,100 bytes, and run
the record layer against `crypto/tls` in both roles. Neither has had an external security review. The build tag `purego` and FIPS 140 mode select Go's cipher.

## Measurements

Two clusters of `test/cost` ran side by side on 12 cores, twice: three gateways at 167 PUT/s each, 36 storage nodes, 18+18, ext4. The builds closed a stripe
every 100 ms and injected no delay, so that frames took the path that they take between machines. Figures are µs per PUT, for both changes together.

| Role | `crypto/tls` | Own record layer and cipher |
| --- | --- | --- |
| Gateway | 2,069; 1,930 | 1,790; 1,728 |
| Storage | 1,959; 1,791 | 1,587; 1,533 |
| Units per PUT | 2.60; 2.53 | 2.35; 2.44 |

The newer build happened to get fewer videos, so the table overstates its gain. The profiles suggest about 7% on gateways and 9% on storage nodes.
