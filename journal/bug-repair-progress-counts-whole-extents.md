# The progress of a repair moved only when an extent completed

## Found

By a model that tested the operator's tools.

## Symptom

19 hours were predicted for a repair of 47 s. In the test, the completed bytes stood still for 33 s, and then rose by 8 MiB.

## Cause

The rate and the ETA counted completed extents.

## Fix

Each maintainer reports in its heartbeat how many blocks its running rebuilds and copies have completed. The rates, backlogs and totals include them.
At a low rate one time slice lasts several reads, and the test failed in 1 of 12 runs with a pause of 15.9 s. The destination therefore reports an overdue slice itself.

## Test

`TestRepairProgressAdvancesWithinAnExtent`.

## Cost

Two numbers per heartbeat, which 0.3.0 ignores. The totals fall when a task fails, and can count a finished extent twice until the next heartbeat.
