# The progress of a repair moves only when an extent completes

## Found

By a model that tested the operator's tools.

## Symptom

19 hours were predicted for a repair of 47 s. In the test, the completed bytes stand still for 33 s, and then rise by 8 MiB.

## Cause

The rate and the ETA count completed extents.

## Fix

Open. None was attempted.

## Test

`TestRepairProgressAdvancesWithinAnExtent`, marked as expected to fail.

## Cost

None.
