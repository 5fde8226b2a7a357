# After a change of leader, a copy reported a time that its object did not have

## Found

A model that tested the fixes of the S3 API.

## Symptom

`LastModified` of CopyObject was one second early, so a write with it in `If-Unmodified-Since` got 412.

## Cause

Since [an earlier fix](bug-delayed-put-keeps-last-modified.md), the leader raises the time of a delayed write. It does not report that
for a repeated attempt, because the range stores only the status of the attempt that took effect.

## Fix

After a commit with an unanswered attempt, a copy reads the stored time. Reporting the time whenever the repeated attempt applies
was rejected on paper: it misses a raised attempt whose response is lost. If the object is already replaced or deleted, the copy
reports the gateway's time.

## Test

`TestCopyReportsTheStoredTimeAfterAChangeOfLeader`.

## Cost

One more index read in such a copy. If that read fails, the copy gets 500, although it has taken effect.
