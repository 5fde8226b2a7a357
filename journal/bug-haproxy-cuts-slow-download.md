# Behind HAProxy, a steady slow download was cut

## Found

A model that tested S3 clients.

## Symptom

A download that was read at 12 KB/s ended after about 3 MB. The documented minimum is 8 KB/s.

## Cause

The kernel queued megabytes at the proxy, so the gateway saw no progress for longer than it allows.

## Fix

`deploy/haproxy.cfg` limits both socket buffers of a download to 128 KiB. A longer `timeout client` did not help the finder. More
tolerance in the gateway would let stalled clients hold its memory for many minutes.

## Test

`TestProxyQueuesLittleForASlowDownload`.

## Cost

One download through HAProxy moves at most 256 KiB per round trip, because Linux doubles the setting. That was 2.2 MB/s at 100 ms.

The limit needs to cover only the bytes that are not sent yet, and not those in flight. `net.ipv4.tcp_notsent_lowat` does that, and HAProxy 2.6 has no setting of its own for it.
With 131072 and without `tune.sndbuf.client`, the same download had 17.0 MB/s, and one that was read at 8.5 KB/s for 130 s completed (one run each).
The file drops its limit only if the operator defines `HAS_NOTSENT_LOWAT`, because a forgotten sysctl would bring this bug back.

HAProxy 3.2 sets the same socket option itself, with `tune.notsent-lowat.client`, and the file uses that from this version on. With HAProxy 3.2.0 and no sysctl, `test/loadbalancer` and the reproductions of the download rate and of this bug passed, once each. CI has only 2.6.
For earlier versions no setting of the file suffices: 5 MB/s at 100 ms needs a send buffer of over 500 KB, and [buffers of 512 KiB in total](bug-proxies-cut-slowest-downloads.md) cut 19 of 32 slow downloads.
