# A restart with clocks that were behind revived URLs and repeated Last-Modified

## Found

By a model that tested the [fix for small steps back](bug-small-step-back-repeated-last-modified.md).

## Symptom

After all nodes restarted with clocks 5 minutes earlier, an expired presigned URL got 200. With 55 s, overwrites that were 2 s apart had one date, and a cache got 304.

## Cause

No stored time binds the cluster time, so that clocks that were ahead can be corrected. Expiry was compared only with the present time, and each range raised every write to its time floor.

## Fix

If a range's floor has lasted 1.1 s by its leader's monotonic clock, the confirmation of a provisional time advances it by a second, so the time catches up even with a hot key.
The [first version](bug-time-floor-ran-away.md) compared the gateways' times instead, and missed a first write that fell into the floor's second.

A gateway refuses a URL or form that expires before the time preceding a recorded step back, plus the two minutes that the record can lack. After a step of more than 15 minutes it spares those that are dated
after the lowest time since, because a correction would otherwise disable new URLs for as long as the clocks had been ahead.

| Rejected, without a measurement | Why |
| --- | --- |
| Keeping the time provisional until it is reached | Every read becomes a commit, and an object gets 412 for its own date. |
| Any write advances the floor | At a leader without the cluster time, a batch of delayed writes would advance it once for each. |
| Ignoring a step back that undoes a step forward | An outage is a step forward too, so an old cluster would ignore most steps. |

## Test

`TestRestartWithClocksBehindRepeatsNoLastModified`, `TestRestartWithClocksBehindRevivesNoExpiredURL`, `TestNewURLWorksAfterCorrectionOfClocksThatWereFarAhead`,
`TestOverwritesAdvanceAFloorThatIsAheadUntilTheTimeCatchesUp`, `TestOverwriteInARepeatedSecondChangesLastModified`, `TestStepBackRevivesNoExpiredURLOrForm`. Both symptoms showed on real processes before the fix, and neither after it.

## Cost

A URL that clocks which were ahead have expired stays expired after their correction. After a recorded step back of up to 15 minutes, new URLs are refused
unless they outlast it by two minutes. A range with a key that is overwritten continuously dates its writes in the future for eleven times the step. Both need cluster version 5.

## What remained

Both cases were closed by [a time that never steps back](monotonic-cluster-time.md), which also replaced the refusal of URLs above.

| Case | Why it remains |
| --- | --- |
| A URL that is dated after a step of more than 15 minutes: `TestLargeStepBackRevivesNoURLThatIsDatedAfterIt` | No fix is possible. In one run, the clocks are right until 12:00 and restart at 08:00, and the URL of 08:05 has expired. In the other, they were four hours ahead, and a client signs the same URL at the true 08:05. The nodes see the same clocks and request. An attempt without the exemption passed that test, but a new URL got 403 after the correction of clocks that were 400 days ahead. |
| A step of under 100 s: `TestUnrecordedStepBackRevivesNoExpiredURL` | The time is recorded every 40 s, and a minute of difference is no step. A stop just after the record, with right clocks, looks like a later stop with clocks that are behind. An attempt recorded a step for each start within 40 s of the record. It passed that test, but after a restart with right clocks, valid URLs with 5 s and 60 s left got 403: `TestURLWorksUntilItsExpiryAfterARestartWithRightClocks`. |
