# Three lists of a bucket's fields disagreed

## Found

Models that tested access rights and reviewed the code, on real processes.

## Symptom

- A scoped key deleted a bucket that had a feed, or whose policy was stored during the deletion.
- Policies and notification rules escaped the budget of bucket configurations.

## Cause

The budget, the deletion of a bucket and the guard of that deletion each listed fields by hand. Only the changes that the index enforces cancelled a running deletion.

## Fix

`CopyWithoutDocuments` lists the small fields. Any other field, also a future one, counts toward the budget and is dropped with its bucket. The public access block is exempt, so that a full budget cannot prevent it.
A test walks the fields of the message, and fails for one that neither guards the deletion nor is listed as exempt.

Every change of rules or access settings now cancels a running deletion. The deletion repeats its checks on a current map for every key, because a new policy can deny `s3:DeleteBucket` to an unrestricted one too.

## Test

`TestBucketDeletionObservesEveryConcurrentSetting` and the policy in `TestBucketConfigurationsAreLimitedByMemory` fail without the fix. `TestEveryBucketFieldIsProtectedOrExempt` guards the list.

## Cost

Each such change reads one index range. If that range is unavailable, the change is in effect and its request gets status 500.
