# `MARGIN_EXHAUSTED` appears briefly without damage

**This bug is open.**

## Found

By models that checked the cluster under faults, [once](checks-0.4.0.md) and [again](fault-check.md).

## Symptom

The finding lasted 40 s after a power loss, and one sample of the status at the end of a partition.

## Cause

It was neither reproduced nor traced.

## Test

There is none.
