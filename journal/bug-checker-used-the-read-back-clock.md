# A read-back from another host hid stale reads

## Found

A model that tested the project's clients and checkers.

## Symptom

A proxy answered 404 for 80 ms after each PUT. After a read-back under another host name, `tristore check` found 406 of
the 561 violations that it had found before.

## Cause

The reference clock of a key was that of its first request after an unstable sort. When that was the read-back, all of
the writer's intervals were widened by the clock uncertainty.

## Fix

A key is checked on the clock of each machine that wrote it.

## Test

`TestOtherClocksDoNotHideAViolationOnAWritersClock` fails without the fix.

## Cost

A key with writers on several machines is checked once for each.
