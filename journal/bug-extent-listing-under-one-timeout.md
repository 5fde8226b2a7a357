# Repair listed all its extents under one timeout

## Found

By a model that reviewed the code.

## Symptom

In a test with a slow control group, a backlog of 5,000 extents was never listed, so none would be rebuilt.

## Cause

All pages of a listing shared one timeout of 30 s. So did those of the inventory and of urgent repacking.

## Fix

Each page has its own timeout.

## Test

`TestListingOfDegradedExtentsMayOutlastOneCall`.

## Cost

A maintainer starts no further task while it lists.
