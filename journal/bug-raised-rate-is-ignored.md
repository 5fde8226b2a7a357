# Repair stayed stopped after its rate was raised

## Found

A model that tested the storage tier on real processes.

## Symptom

After `repair_bytes_per_second` went from 1KB to 100MB, nothing was rebuilt for 90 s. `scrub_bytes_per_second` shared the code.

## Cause

The scheduler stored the time of the next operation, computed from the old rate.

## Fix

It stores the start and the size of the last operation, and applies the current rate.

## Test

`TestRaisedRepairRateAppliesAtOnce`.

## Cost

None.
