# A gateway's processor time

## Problem

A gateway took 2,440 µs per PUT of the main job, reads included. Its work on bytes has a roofline of about 690 µs: MD5 288, AES-GCM 150
for 2.4 passes, the gateway's ends of the sockets 155, encoding 44, and CRC32C 50. Batched MD5 lowers that to about 530.

One profile before and one after the first four changes below, in percent of the samples, at 300 PUT/s in `test/cost`. The machine was
saturated in the first, which makes wake-ups rarer.

| Part | Before | After |
| --- | --- | --- |
| MD5 | 13.5 | 6.2 |
| Writes to node sockets | 12.0 | 10.0 |
| AES-GCM | 7.4 | 6.4 |
| Copies | 7.2 | 6.9 |
| Receiving bodies, with their copy | 5.9 | 3.1 |
| CRC32C | 5.2 | 4.0 |
| Encoding | 2.8 | 1.7 |
| Scheduler | 6.2 | 19.1 |

## Changes

- Large records join small stripes, the interval is extended, and small stripes are paced ([stripe-sharing.md](stripe-sharing.md)).
- The uploads of a stripe are hashed together ([md5.md](md5.md)).
- A fast client's body is read in pieces of up to 256 KiB. It had taken one system call for each 16 KiB, the buffer of a slow client.
- HTTP sockets use raw system calls, as node sockets do ([wake-ups.md](wake-ups.md)). The runtime's monitor had 10% of the second profile.

## Measurements

`test/cost -rate 230` on tmpfs, in µs of gateway time per PUT. Other jobs overloaded the machine, so only the versions of one row, which ran
at the same time, can be compared.

| Change | Before | After |
| --- | --- | --- |
| Batched MD5 | 2,120; 1,618; 1,638 | 1,952; 1,463; 1,456 |
| Extension | 1,870; 1,643; 1,133 | 1,753; 1,287; 1,110 |
| Raw system calls | 2,031; 1,437; 1,498 | 1,898; 1,380; 1,505 |
| All six | 2,071; 1,532; 1,977 | 1,898; 1,380; 1,505 |

## Not built

| Idea | Share that it could save, from the profile |
| --- | --- |
| A TLS record layer that encrypts into the socket's buffer | 2.6%, the two copies that `crypto/tls` causes |
| Unit checksums combined from those of the blocks | about 1% |
| CRC32C with 512-bit multiplication | under 3% |

The largest remaining part is waking threads, once or more for each request, drive response and index response.
