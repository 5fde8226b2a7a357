# Large uploads on a narrow link fail a gateway's small requests

## Found

By a model that tested the cluster under load.

## Symptom

With a link of 15 MB/s and 40 clients that upload 8 MiB each through one gateway, 63 of 197 small GETs got 503.

## Cause

The window of large stripes, 32 MiB and later 11 MiB, did not follow the link. With parity, that is 1.5 to 4 s of this link. Index requests, heartbeats and the
stripes themselves timed out behind it, and were sent again: in one run, 1 of 196 uploads succeeded.

## Fix

That window is at most what the stream has just delivered in 400 ms, at least 4 MiB, and 8 MiB before the first acknowledgment.
In the same scenario, no small request failed, and the slowest GET took 1.1 to 2.1 s. The excess of large uploads gets `SlowDown`.

## Test

`TestNarrowLinkDoesNotReceiveFullWindows`

## Cost

While a large stripe takes over 400 ms, only one is in flight.
