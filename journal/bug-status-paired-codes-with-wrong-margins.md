# The status paired codes with the margins of other codes

## Found

A model that read the code. A test confirmed it.

## Symptom

With 6+6 and 12+12 groups, `full_margins` could list the margin 4 for 12+12, and 7 for 6+6.

## Cause

`codes` was sorted, and `full_margins` kept the order of a map iteration.

## Fix

Both lists are built in the sorted order.

## Test

`TestFullMarginsHaveTheOrderOfTheCodes` failed without the fix.

## Cost

None.
