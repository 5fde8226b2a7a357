# A retried read reused its segments, and the gateway crashed

Two of about 120 new simulation seeds (710090 and 710092) ended with `slice bounds out of range` in `BlockWindow.Slice`. In a random fault schedule on real processes, three nodes exited with status 2 just after a partition healed. Their logs are lost, so the same cause is likely but not shown.

A `segmentRead` removed resolved segments from its caller's slice, in place. That was harmless until reads began to wait for online drives: `recoverPayload` then passed one slice to several attempts, and a later one lacked the window of a slot.

`fetchSegments` now copies the slice. The seeds do not repeat exactly: 710090 crashed in one of three further runs without the fix, and in none of three with it. Release 0.4.0 has no such retry.

## Tests

`TestRetriedReadRecoversWrongBytes` forges a block and ends a partition after 4 s. The retry receives every segment, fails the checksum, and recovers from the whole stripe. Without the fix it crashed in 5 of 5 runs.
A first version ended the partition after 1 s, and passed without the fix. `TestReadsDuringChangingPartitionsAreExact` reads random ranges while random nodes are isolated, and crashes without the fix
in a three-site and in a two-site code. Both passed 50 times under load.

## The bug could not return wrong bytes

The reused slice could lack a segment, have a zeroed one, or name a mirror in place of a data slot. Each leaves a window empty, and `BlockWindow.Slice` then panics. Any bytes that a window does have pass through
`CopyChunks` or `ParseRecordTable`. The chunk checksums have the seed of the locator and the index of the chunk, so the bytes of another position fail too.

## Other retries

A review found no other attempt that reuses what an earlier one has changed or released. It covered the reader's hedges and recoveries, the writer's failover, the repeated appends of recovery extents,
the repacker's outputs, the resumption of a download, the repetitions of a completion, a copy and a deletion, the index client's attempts, hedges, probes and follower results, and the transport's queues.
Two functions do change their arguments, and no caller repeats a call with the same value: `index.Client.Put` moves the lock out of its object, and `Download.CopyNext` has released its blocks after an error.
