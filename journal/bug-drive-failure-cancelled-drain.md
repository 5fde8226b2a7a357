# A transient failure cancelled a drive's drain

## Found

By a model that tested the storage tier, and one that tested the operator's commands.

## Symptom

A draining drive that was absent for some seconds returned as active, and rebalancing filled it again.

## Cause

One field held both the operator's request and the drive's health.

## Fix

A drive that fails while it drains gets the flag `resumes_drain`, and returns as draining. `activate` clears the flag.

## Test

`TestDrainResumesAfterATransientFailure`

## Cost

A field in the map, from cluster version 5 on.
