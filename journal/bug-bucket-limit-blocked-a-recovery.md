# The limit of all buckets could block a recovery

## Found

By a model that read the steps of a recovery for release 0.4.0. It was not shown on real processes.

## Symptom and cause

A recovered control adopts the versioning and the object lock that only the ranges know. If the buckets already had their 32 MiB, control refused those bytes, so `recover` failed, and `--release` was refused until a configuration was deleted.

## Fix

While a recovery is unfinished, those fields and the configuration version do not count. They add a few dozen bytes to each of at most 10,000 buckets.

## Test

`TestBucketLimitAdmitsTheProtectionThatARecoveryAdopts`.

## Cost

It changes what control computes, so it applies from cluster version 7.
