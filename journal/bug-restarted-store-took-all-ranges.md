# In an outage of control, a restarted index store took all ranges and stopped their log

## Found

By a model that tested the fixes of the change log on real processes.

## Symptom

After the restart of one index node without control, it led every range of its cell. A recovery then lost 288 PUTs that were up to 38 s old.

## Cause

The new hand-off of leaders that cannot archive caused it, so 0.3.0 did not have it. A store reported that inability only at cluster version 5, and a store without a map knows no version.

## Fix

A store without a map reports it too.

## Test

`TestStoreWithoutAMapReceivesNoRangeInAnOutageOfControl`

## Cost

None.
