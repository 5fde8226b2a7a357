# Reads that overload the drives time out instead of getting `SlowDown`

## Found

By `test/overload`, which failed 2 of 7 runs with release 0.3.0.

## Symptom

At 1,500 GETs per second on 36 drives with 50 ms per read, 3,785 failed without `SlowDown` in 15 s, and the slowest took 10 s.

## Cause

A [prefetch](read-prefetch.md) starts before the admission of its GET, so refused requests still occupied the drives. An admitted GET could also wait 10 s
for its prefetch, and 10 s more for its own read.

## Fix

There is no prefetch while reads are overloaded. A GET that has sent nothing gets `SlowDown` once its read has met an overload and waited 4 s.
The scenario above then had no timeout, and no GET over 5 s.

A limit of 2 s lowered the goodput of a simulated overload by 29 to 37%, because the drives still execute the abandoned reads. With 4 s it was 6 to 10% lower than without a limit.
A lower minimum rate of admission only slowed the return to full goodput.

## Test

`TestReadsThatOverloadTheDrivesSucceedOrGetSlowDownInTime`

## Cost

In an overload, a GET that would have succeeded after 4 to 20 s is refused.
