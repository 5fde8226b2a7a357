# An extent with five rebuilt slots was never sealed

## Found

A model that reviewed the code, with a test on virtual time. A model that ran the simulation found the second cause.

## Symptom

Five slots of a provisionally sealed extent were lost and rebuilt in turn. It stayed open and unscrubbed with health `ok`. After
three bit flips, one site's outage made an object unreadable. An extent also stayed open if a drive lacked the block after its
provisional seal and held a later one.

## Cause

The sealer counted no fence on an untrusted slot, and a slot stays untrusted after its rebuild. That is needed only for a replaced
drive, which the writer does not know.

A retry stored the states of the later blocks from index 0, and read them by block number.

## Fix

In the generation of the extent, no drive has been replaced, so every fence counts. The states are indexed from the provisional
seal.

## Test

`TestSealEndsAfterRebuiltDamageInFiveSlots`, `TestProvisionalSealBecomesFinalBeforeGapInShard`.

## Cost

None.
