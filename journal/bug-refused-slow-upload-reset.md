# A refused upload from a slow client is reset

## Found

By a model that tested S3 clients on real processes.

## Symptom

A client that sends 3 MB at 500 KB/s before it reads gets a broken pipe instead of `503 SlowDown`. A client that reads after a failed write, or sends `Expect: 100-continue`, sees the 503.

## Cause

A closing connection discards input for 2 s, whatever the progress of the client.

## Fix

Open, and not attempted. Discarding for longer must not let refused connections exceed the limit that refused them.

## Test

`TestScript/refused_slow_upload_gets_reset`, which is expected to fail.

## Cost

None yet.
