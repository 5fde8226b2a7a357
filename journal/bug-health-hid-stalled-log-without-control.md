# Health hid a stalled change log while control was unavailable

## Found

By a model that tested the operator's tools on real processes.

## Symptom

During an outage of control, a restart of the index leader or a site failure stopped the change log, while PUTs were still acknowledged. Health did not show `RECOVERY_POINT_OLD`. A later recovery lost PUTs that were up to 53 s old; the recovery point that it printed was correct.

## Cause

Only control allocates extents, and the writer of the log holds no spare one. Health listed the finding only with a response from the control leader, although the lag comes from the stores.

## Fix

Partial: health shows the finding without control. The log still stops. Spare extents for every store that may become a leader would shorten that, but not survive a restart; this was not attempted.

## Test

`TestStalledLogIsAFindingWithoutControl`. `TestLogContinuesAfterAChangeOfLeaderWithoutControl` is expected to fail.

## Cost

None.
