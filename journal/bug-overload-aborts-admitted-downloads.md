# A burst of downloads aborts admitted ones

**This bug is open.**

## Found

By a model that tested the limits of release 0.5.0 on real processes. No fix was attempted.

## Symptom

400 connections downloaded videos of 10 MB on links of 10 MB/s. 40% of the responses with status 200 ended within their body.

## Cause

A download is admitted once, before its first byte, and all are admitted until the overload is known. Each later record has the fixed `stepTimeout` of 10 s, however long the queue of the other admitted downloads is.

## Test

`TestBurstOfDownloadsAbortsNoAdmittedOne` is expected to fail. Its mark allows a pass, because few downloads get as far as their status.
