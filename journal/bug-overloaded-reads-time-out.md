# Reads that overload the drives time out instead of getting `SlowDown`

## Found

By `test/overload`, which failed 2 of 7 runs with release 0.3.0.

## Symptom

At 1,500 GETs per second on 36 drives with 50 ms per read, 3,785 failed without `SlowDown` in 15 s, and the slowest took 10 s.

## Cause

Not isolated.

## Fix

Open, and not attempted.

## Test

`TestScript/overloaded_reads_are_not_refused_in_time`, which is expected to fail.

## Cost

None yet.
