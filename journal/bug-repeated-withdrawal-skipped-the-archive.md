# A recovery undid a repeated withdrawal, and the removal of a bucket's rules

## Found
By a model that tested the operator's tools. It found the rules of buckets by reading.

## Symptom
While the change log was stalled, `settings allow_anonymous_reads=false` failed, and succeeded when repeated. A recovery then allowed anonymous reads again.
A recovery could also bring back lifecycle rules whose removal had been acknowledged, and these then deleted objects.

## Cause
The command waited for the log only if the stored value was true, and the first attempt had already changed that. Of a bucket's configuration, only the access settings waited.

## Fix
The wait depends on the request, and never on the stored state. Every change of a bucket's access settings, or of its rules for lifecycle, replication, notifications and inventories ends in `finishConfiguration`, which waits.
Waiting only for a change that removes something was rejected, because a repeated request cannot tell.
The first version also waited for versioning and Object Lock. `TestRecoveredControlAdoptsTheObjectLockOfTheRanges` then failed: a full cluster could no longer protect a bucket, and a recovery adopts both from the ranges anyway.

## Test
`TestRepeatedWithdrawalFailsWhileARecoveryWouldUndoIt`, `TestRecoveryKeepsTheRemovalOfLifecycleRulesFromJustBeforeTheLoss`.

## Cost
These requests take one more write of the log. While the log is stalled they get status 500, although the change is in effect.

A model that tested this fix made every drive refuse all writes, and found that the answer named no cause. It now says that the change is in effect.
The wait stays, also for a new expiration rule: any PUT of rules can replace earlier ones that only the log still has. A cluster that is merely full writes its log into the reserve.
