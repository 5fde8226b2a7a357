# An erasure was complete while blocks beyond a seal held a deleted object

## Found

By a model that tested the operator's tools on real processes.

## Symptom

A site was paused during a PUT, and the object was then deleted. `erase status --wait` exited with 0 while the drives of that site had its bytes, until the scrubber's next inventory.

## Cause

The gateway wrote the stripe again in another extent, and sealed the first before it. The paused drives missed the trim, and appended their units when they resumed.
A measurement ends at the seal, and the sweep of stray files ignored lengths. A trim was also not synced, so a power loss could undo it.

## Fix

The sweep lists the group under `stray_files` while a file is longer than its final seal. The scrubber still verifies and trims it. A trim that removes written blocks is synced.

The first version also counted the files of empty extents, which nothing trims. A model that tested it found that each later pause of a node then delayed an erasure by a quarantine.

## Test

`TestOnlyFilesThatWillBeTrimmedCountAsUntrimmed`, `TestErasureCoversBlocksBeyondASeal`

## Cost

After such a fault, an erasure waits for the next inventory of the group, and for the repair of the slot if it is marked missing. A trim of preallocated space in an open file costs no sync.
