# The checks of one request used different maps

## Found

A model that tested access rights on real processes.

## Symptom

- A copy with `x-amz-expected-bucket-owner` wrote into the bucket of another owner, which had just taken the name.
- A right that had just been added got 403 if it was not the request's main action: for a copy's source, a condition, lock headers, CreateBucket, a key of DeleteObjects, or the bypass of governance.
- Credentials that were requested just after `revoke-sessions` were refused for their whole lifetime.

## Cause

Four places replaced the request's map, and each repeated its own subset of the checks. STS put the version of the cached row into the token.

## Fix

`switchMap` is the only code that replaces the map of an admitted request. It finds the signer and the bucket again, and repeats every check that `requireCheck` has recorded.
A check that fails on the cached map refreshes it first. Starting the whole request again was rejected, because a form or an XML body is already read by then.

Some rights only change the response: the bypass, a key of DeleteObjects, and 404 in place of 403. Their absence refreshes the map only while the gateway has heartbeats, so these requests still work without control.
STS does the same before it issues credentials, and for a web identity only after it has verified the token. The headers of a GET that need a further right, such as the count of tags, never ask control.

## Tests

`TestAddedRightsWorkAtOnceInEveryCheck`, `TestExpectedOwnerAppliesToABucketThatHasTakenTheName` and `TestSessionIssuedAfterARevocationIsValid` fail without the fix.

## Cost

Each issue of credentials, and each of those refusals, waits for a read of control, which concurrent requests share. An ordinary PUT or GET has no further call.
A gateway without control can still issue credentials that a revocation of the last 2 s has ended.
