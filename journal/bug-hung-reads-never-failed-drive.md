# A drive whose reads hung kept its slots while PUTs continued

## Found

By a model that reviewed the fixes of the storage tier on real processes.

## Symptom

After 180 s without a completed read, health was `ok` at a margin of 4.

## Cause

A stall was either a period without any completed operation, or one hung write.

## Fix

One read that hangs for 2 minutes fails the drive too, until its I/O has ended.

## Test

`TestHungReadFailsDriveWhoseWritesComplete` and `TestOverlappingSlowReadsAreNoStall`.

## Cost

Two more lock acquisitions per read. Their effect on throughput was not measured.
