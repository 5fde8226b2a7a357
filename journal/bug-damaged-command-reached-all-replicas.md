# A command that was damaged in its leader reached all replicas

**Found** by reading `indexserver/mutate.go`. The leader decodes a gateway's mutations and encodes them again, and nothing
protected them in between. A flipped bit in the key gave all nine replicas the same wrong row. The PUT was acknowledged, no
comparison of replicas could notice, and two sites later agreed to collect the object's bytes. A relocation had the same hole, and so had
control: a seal with a flipped block count is recorded once, and cuts off the extent's last stripes.

**Fix.** The sender computes a checksum, and every replica verifies it before it applies the command. A damaged command is
skipped, and not a failure of the store, because that would stop all replicas at the same entry for good. The sender repeats it under
the same identity. The outcome counts as unknown, since only the leader's copy may be damaged.

| Option | Verdict |
| --- | --- |
| The leader verifies the request on arrival | It misses the longest exposure, which is in the leader's queues and log. |
| The leader verifies the request, and then checksums its own encoding | It leaves a window between the encoding and the checksum, for every command. |
| A checksum field in each mutation | 8 bytes per mutation in nine logs, and the leader's changes of a time or a key would break it. |
| **The sum of the writer's checksums** | 8 bytes per command. The leader divides a request by range without computing a checksum. For a mutation that it changes, it adds the difference, so earlier damage still shows. |

The checksum covers the writer ID and the watermark. A raised watermark would have refused that gateway's writes to the range until it restarted.
A quorum read now waits for a damaged entry, because a flipped key would hide the entry from the read.

**Remains.** What the leader itself decides is on its word: a raised time, and in control the time, the placement and its own map changes.
A flipped format version or entry length, which are about five bytes of an entry, stops the replicas.

**Tests:** `TestPutThatIsDamagedInItsLeaderIsRepeated` and its neighbors, `TestEveryFlippedBitAfterTheFormatVersionIsDetected`,
`TestSealThatIsDamagedInTheLeaderIsRepeated`.
