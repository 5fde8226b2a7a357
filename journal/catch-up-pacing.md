# Pacing the catch-up of a returning site

The figures in this entry were measured on the tree of 261b4f9.

The return of a site delays clients only with a large backlog in the index. `measure starved -rate 10000 -size-scale 0.005 -node-bandwidth 80MB -nodes-per-site 12 -outage-duration 50s` gives one cell the load that it has at full size.
Nearly every PUT was late for two seconds after the return. The [budget of 1 MiB per 20 ms](failover-time.md) admitted a second read whenever the first was a little smaller than that,
so a leader sent 100 MB/s. Snapshots had no limit.

A busy store now sends 16 MiB/s of stored entries, in reads of 256 KiB, plus three times its new entries, and 32 MiB/s of snapshots. The limits end when a quorum needs the follower,
and the leader keeps its log meanwhile. I did not use the link scheduler: the event loop cannot wait for it, and a stalled recipient would hold its window.

| One run each; the machine had other load | Outage, s | Highest PUT p99 of a second, ms | Late requests in the 10 s after the return |
| --- | --- | --- | --- |
| Before | 50 | 877 | 20,400 |
| Paced | 45 | 844 | 24,700 |
| Paced | 40 | 236 | 142 |
| Paced, with later changes to the data path and the index | 40 | 199 | 0 |
| Before | 40 | 1,360 | 75,700 |

In the second run, the first 4 s were within the objective, and then several stores of both the index and control found themselves slow at once. I assume that the 14 shared cores were saturated:
in the third run, which sampled them, about one was idle while the returned stores applied their backlog. That limit does not exist on separate machines, but the gain is not shown there either.
The uplinks of this benchmark are also FIFO queues. In virtual time, where connections share a link equally, the unpaced catch-up delayed no write.
