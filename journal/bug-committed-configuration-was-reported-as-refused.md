# A lifecycle configuration was refused, and then ran

## Found

By a model that tested the clients.

## Symptom

Near the limit on the size of all buckets, PutBucketLifecycle got `400 TooManyBuckets`, but was stored. Once space was free, its rule deleted objects. PutBucketVersioning did the same.

## Cause

The request commits twice. The second commit, which records that the ranges have the configuration, adds a few bytes, and its refusal reached the client. So did a `SlowDown` from control.

## Fix

Every failure after the first commit is an unknown outcome, status 500, unless the bucket is gone. From cluster version 5, the limit admits the second commit.

## Test

`TestCommittedConfigurationIsNotReportedAsRefused`, `TestBucketLimitAdmitsTheAppliedConfigurationVersion`

## Cost

The buckets can exceed their limit by 12 bytes each.
