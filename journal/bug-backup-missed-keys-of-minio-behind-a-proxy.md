# A restore from MinIO behind a proxy omitted keys

## Found
By a model that tested the backup on real processes. With nginx in front of MinIO, an object `2027` hid 20 photos below `2027/`. A verification passed, and `restore` exited with 0 after 1 of 21 keys.

## Cause
MinIO was recognized only by the header `Server`, which nginx replaces, so those keys got no alias. The verification missed them in its listing, found each under its whole name, and counted it.

## Fix
The first check of an endpoint that is neither a gateway nor names itself MinIO lists a prefix with `//`. MinIO refuses that with an error code of its own.
At any target, a verification that finds a key only under its whole name checks whether an object hides it, and then gives it an alias.

The same model found that MinIO takes the key `x__XLDIR__` for `x/`, which failed every restore until a verification. Such a key now gets an alias at once.

## Test
The case `proxied` of `TestKeysThatTargetTakesForPathsAreRestored`, and `TestVerificationFindsKeyThatUnknownTargetHides`.

## Cost
One listing when a task or a restore starts.
