# `audit` counted intact extents as suspect

## Found

By a model that checked release 0.4.0. After the loss of one extent, `audit` reported three.

## Cause

`damaged` reads the records of every open extent in a placement group that has a damaged one, because the row of an open extent need not show the same damage. Both commands printed the size of that set.

## Fix

They count only the extents whose own rows have too few online slots, or a lost stripe. `damaged` still reads the others.

## Test

`TestAuditCountsNoIntactOpenExtentAsSuspect` counts five instead of one without the fix.
