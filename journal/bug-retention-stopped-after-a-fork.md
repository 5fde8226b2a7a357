# The retention stopped after a fork

## Found

By a model that tested the separation of two histories on real processes.

## Symptom

All index nodes were restored from snapshots, after the discarded history had split a range. No recovery extent was deleted again, and `erase` never ended. Health was ok.

## Cause

The retention orders checkpoints by position. That of the discarded history had the higher generation, so it held back the horizon. No replica was contradicted, so control recorded no fork.

## Fix

When a checkpoint with a lower position is later than the one in use, and `quarantine_period` old, the retention records a fork as a contradiction does. The requested checkpoints supersede all earlier archives,
for the retention and for `recover` alike. The delay keeps the first history recoverable if the copies were started by mistake.

Ordering by time in the retention alone was rejected: it would delete the proof of the fork while `recover` can still find the discarded checkpoint.

## Test

`TestRetentionEndsAfterAnUnrecordedFork`.

## Cost

One checkpoint of every group, and a second sort of the manifests in each pass. After such a fork, deleted keys stay in the recovery extents for one more `quarantine_period`.
