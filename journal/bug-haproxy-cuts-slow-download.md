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

One download through HAProxy moves at most 256 KiB per round trip, because Linux doubles the setting. The throughput was not
measured.
