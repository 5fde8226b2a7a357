# A source that timed out was chosen again for every unit

## Found

A model that tested the storage tier on real processes.

## Symptom

With one very slow drive in the group, a rebuild wrote 2.8 MB per timeout of 30 s, although the other ten drives sufficed.

## Cause

A failed read recorded no latency, a latency was kept for only 3 s, and sources without one were preferred.

## Fix

Failed reads and the reads of a move record their latency. It is kept for ten times its duration. A source that took 9 s is
avoided whenever the others can decode the unit.

## Test

`TestSourceThatTimesOutIsAwaitedOnce`.

## Cost

Avoiding a source can need a second transfer between sites.
