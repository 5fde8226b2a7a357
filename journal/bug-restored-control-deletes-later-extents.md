# A control group that was restored from copies deleted later objects

## Found

By a model that reviewed the evidence of rollbacks.

## Symptom

Nine control voters without data drives were restored from copies of one instant, beside an intact index. They served, and 4 to 8 of 26 acknowledged objects failed with "extent was deleted".

## Cause

The voters were each other's only witnesses. The later extents had no rows, so their files were deleted as strays, and their IDs were issued again.

## Fix

The first leader after a restart of all voters lists the shard files above its last sequence number, before it issues an ID or approves a deletion.
If two drives have one, it refuses every request, and names the remedy. Heartbeat responses spread a passed check, so an ordinary election repeats nothing.

Reporting the highest sequence number in every heartbeat was rejected: each election would then wait for the reports of all drives.

## Test

`TestRestoredControlNeitherSweepsNorReissuesLaterExtents`.

## Cost

After a restart of all control voters, PUTs wait for one directory listing of the online drives. A restore is not detected if no extent was allocated and written since the copies.
