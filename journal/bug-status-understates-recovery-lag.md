# The status understated the age of the recovery point

## Found

By a model that read the code.

## Symptom

A deletion had been outside the log for 30 s, and `status` showed a current recovery point. Control had marked the range's leader down, or the range had no leader.

## Cause

The age came only from the heartbeats of leaders that reach control.

## Fix

The survey of the stores carries their lag too. While any key has no leader, the followers count as well. They do not count otherwise, because one that is cut off
does not learn what its leader has archived.

## Test

`TestStatusReportsTheAgeOfUnarchivedChanges`.

## Cost

Two integers in each store's report. While a range has no leader, a follower of another range that is cut off can overstate the age.
