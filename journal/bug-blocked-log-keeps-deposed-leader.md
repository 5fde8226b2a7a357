# A blocked log kept nodes on a deposed control leader

## Found
By a model that stressed real processes.

## Symptom
The control leader's standard error was a full pipe, and another node stopped. The ten other gateways then accepted a revoked key and refused all PUTs.

## Cause
Logging was synchronous. The transport logged an unreachable peer under a mutex that the Raft loop needs, so the leader never stepped down.
It kept answering heartbeats, which needed no quorum. The nodes kept its old map, and the new leader marked them down.

## Fix
- The server's logger writes to a queue of 4 MiB, which one goroutine drains. Moving single calls out of their mutexes would have left every call in an event loop.
- The leader has a quorum confirm it once a second. Without a confirmation in the last 3 s it answers as a follower, whatever has blocked it.
  It does not count the heartbeats that it refused as silence.

## Test
`TestBlockedLogOutputBlocksNoCaller` and `TestNodesLeaveALeaderWhoseEventLoopIsBlocked`.

## Cost
One read round a second in the control group. Lines beyond the queue are dropped and counted, and a crash loses the queued ones.
