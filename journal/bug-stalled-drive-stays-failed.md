# Intact drives stayed failed after a stall

## Found

A model that tested disk faults on real processes.

## Symptom

After all I/O of two sites had stalled for 130 s, 8 of 12 drives stayed failed until their nodes restarted.

## Cause

A stall was recorded like a failed write, after which a process never opens the drive again.

## Fix

A stalled drive is opened again once all its I/O has ended, unless a modification ended with an error.

## Test

`TestStalledDriveIsOpenedAgainUnlessItsWriteFails`.

## Cost

A drive that stalls repeatedly fails and returns repeatedly.
