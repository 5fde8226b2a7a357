# A bucket that was created with Object Lock accepted unversioned writes

## Found

A model that read the code, and one that tested clients on real processes.

## Symptom

The gateway of CreateBucket was paused after its request to control. Another client wrote a key twice and deleted it, and no version remained. With two sites down, any CreateBucket got 500 in place of `SlowDown`.

## Cause

Control publishes the bucket before its ranges have the configuration, and no write checked that. The timeout of a creation does not show whether an attempt was sent.

## Fix

A write to a bucket with Object Lock whose configuration was never applied applies it first. Configuring the ranges before the creation is impossible, because control chooses the bucket's ID.

CreateBucket first refreshes the map, whose failure is a refusal. After the creation, every failure has status 500. No test produced a refusal there without the fix.

## Test

`TestBucketCreatedWithObjectLockAcceptsNoUnversionedWrite` and `TestCreateBucketIsRefusedOnlyIfItCreatesNothing` fail without the fix.

## Cost

CreateBucket takes one more read of control.
