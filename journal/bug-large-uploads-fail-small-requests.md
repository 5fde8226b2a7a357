# Large uploads on a narrow link fail a gateway's small requests

## Found

By a model that tested the cluster under load.

## Symptom

With a link of 15 MB/s and 40 clients that upload 8 MiB each through one gateway, 63 of 197 small GETs got 503.

## Cause

Not isolated. The gateway's index requests probably wait behind the shards on its link.

## Fix

Open, and not attempted. The [unapplied work](unapplied-work.md) has a link scheduler.

## Test

`TestScript/large_uploads_fail_small_requests`, which is expected to fail.

## Cost

None yet.
