# An overwrite just after a split repeated Last-Modified

## Found

By a model that tested the fix for a [time floor that ran away](bug-time-floor-ran-away.md).

## Symptom

While a range was dated ahead after a step back, an overwrite within 1.1 s after a split kept the date of the replaced object, and a cache got 304.

## Cause

A split, a start and a snapshot reset the measured age of the time floor.

## Fix

The ranges of a split inherit the age. After a start or a snapshot, the first confirmation advances an unchanged floor.
A replica's first confirmation also advances a floor that is ahead: a model that tested the fix found that the replay after a crash made an old floor look new.
If the time reaches the floor in that very second, the date still repeats.

The first version advanced a floor of unknown age only if it was ahead of the confirmation's time. Once the time had reached the floor, overwrites that were seconds apart still had one date.
Advancing it after every split was rejected without a measurement: with right clocks, a hot range would date writes in the future.

## Test

`TestSplitKeepsTheAgeOfTheFloor`, `TestFirstConfirmationOfAReplicaAdvancesAFloorThatIsAhead`, `TestOverwritesAdvanceAFloorThatIsAheadUntilTheTimeCatchesUp`, `TestModificationTimeDecreasesOnlyAfterCorrection`

## Cost

A start or a snapshot can prolong such a lead by a second. With right clocks, it can start a lead of under a second, if that replica leads before the floor's second ends.
