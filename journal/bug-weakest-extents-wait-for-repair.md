# Some of the weakest extents are repaired after safer ones

**This bug is open.**

## Found

By a model that [measured the cluster at full size](where-the-time-goes.md), once. No fix was attempted.

## Symptom

During a site outage with 150 failed drives, seven extents stayed at the lowest margin for at least 20 s while safer ones were finished.

## Cause

It was not traced.

## Test

There is none. It has shown only on 498 machines.
