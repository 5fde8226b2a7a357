# A partial recovery left a half-deleted bucket

## Found

By a model that tested the metadata recovery.

## Symptom

Control and the first range of a bucket lost its deletion, and a range in another cell kept it. Some PUTs succeeded, while others and listings returned 503 for good, with no finding.

## Cause

Each range has its own recovery point, and the marker `DELETED` was final.

## Fix

After a recovery, a marker with an advanced attempt number reopens a bucket whose ranges disagree. If any had the deletion, the bucket is deleted again, unless it has objects.
Completing every partial deletion was rejected: ranges serve before this step, so that could delete an acknowledged PUT.

## Test

`TestBucketIsUsableOrDeletedAfterAPartialRecovery`.

## Cost

One read per range of each bucket. It needs cluster version 5.
