# A version listing repeated versions after a deleted marker

## Found

A model that reviewed the documented limits.

## Symptom

A listing whose `version-id-marker` was the plain ID of a deleted version started again at the key's newest version. Without
`key-marker`, the parameter was ignored.

## Cause

Version IDs are random, so a deleted one has no position.

## Fix

Such a listing continues if the key has no versions left, and otherwise gets `400 InvalidArgument`, as does a version marker
without a key. `NextVersionIdMarker` holds the position, and always works.

## Test

`TestListingFromADeletedVersionIDRepeatsNothing`.

## Cost

A client that deletes versions while it pages by plain IDs must use `NextVersionIdMarker`.
