# A PUT without bytes was refused after drives had failed

## Found

By a model that traced a refused PUT of the [checks of 0.5.0](checks-0.6.0.md#a-put-beside-three-emptied-drives). It repeated that case in virtual time, with two sizes.

## Symptom

Three drives of one site were emptied between the stripe and the commit of a PUT. An object of 100 kB was written again and acknowledged. An empty object got `SlowDown` with `drives_unavailable`.
The refusal had no effect, but the manual says that an upload first writes again whatever falls short of the durability rule.

## Cause

An empty object has one record, its marker, and no locator. `prepareCommit` copies the records of locators, and gave up if there were none.

## Fix

It appends a new marker, which needs no read. That costs nothing unless a stripe is below the rule.

## Test

`TestPutSucceedsIfThreeDrivesAreEmptiedBeforeItsCommit` failed for the empty object, and passed 50 times under load with the fix.
It was not shown on real processes: a marker is written after the end of the request, so no client can widen the interval before its commit.
Four simulated clusters under load, in which three drives were emptied during 1,621 PUTs, did not hit that interval either.
