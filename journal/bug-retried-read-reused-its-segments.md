# A retried read reused its segments, and the gateway crashed

Two of about 120 new simulation seeds (710090 and 710092) ended with `slice bounds out of range` in `BlockWindow.Slice`. In a random fault schedule on real processes, three nodes exited with status 2 just after a partition healed. Their logs are lost, so the same cause is likely but not shown.

A `segmentRead` removed resolved segments from its caller's slice, in place. That was harmless until reads began to wait for online drives: `recoverPayload` then passed one slice to several attempts, and a later one lacked the window of a slot.

`fetchSegments` now copies the slice. There is no unit test yet, and the seeds do not repeat exactly: 710090 crashed in one of three further runs without the fix, and in none of three with it.
