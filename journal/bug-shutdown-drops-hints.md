# A shutdown dropped the pending hints of garbage and damage

## Found

A model that tested the storage tier on real processes.

## Symptom

Objects that were deleted just before their gateway stopped kept their space until the next audit, for up to 30 days.

## Cause

Hints were sent every 2 s, but not at a shutdown, and were discarded after a failed call.

## Fix

A shutdown sends them after it has drained its requests, and a failed call queues them again. A crash still loses up to 2 s of
hints, which the audit and the scrub make up for.

## Test

`TestShutdownSendsPendingGarbageHints`.

## Cost

A shutdown with pending hints waits for control, within the time that it has for seals.
