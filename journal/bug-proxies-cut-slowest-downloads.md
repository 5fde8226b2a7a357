# Both proxies cut downloads near the documented minimum rate

## Found

By a model that tested the load balancers.

## Symptom

nginx cut 9 of 9 downloads at 8 to 16 KB/s after 60 s. Behind HAProxy, even after [its first fix](bug-haproxy-cuts-slow-download.md), 19 of 32 at 8.2 KB/s were cut.

## Cause

nginx waits 60 s for a third of its 4 MiB send buffer to drain. The buffers of HAProxy hid the client's progress from the gateway for about 50 s.

## Fix

The documented nginx settings have `send_timeout 600s`, and HAProxy's receive buffer towards a gateway is a quarter of what it was.
In the finder's script, 3 of 3 and 20 of 20 downloads then completed.

## Test

`TestNginxWaitsUntilItsSendBufferDrains` and `TestHAProxyBuffersDrainBeforeTheGatewayTimesOut` check only the settings, because a real download takes minutes.

## Cost

Between HAProxy and a gateway, a download moves at most 64 KiB per round trip. That limits it to about 3 MB/s through a gateway of another site at 20 ms.
