# A 304 ignored the `response-*` overrides

## Found

By a model that put a cache in front of a gateway.

## Symptom

A URL with `response-cache-control=private, max-age=60` got that header with its 200, and the stored `public, max-age=31536000` with its 304.
A cache replaces its stored headers with those of the 304, so it kept serving a deleted photo.

## Cause

The function that evaluates preconditions also wrote the 304, and did not know the overrides.

## Fix

Each operation writes its own 304, with the `Cache-Control` and `Expires` of its 200 (RFC 9110, section 15.4.5).
The same function had given the object's caching headers to the 304 of GetObjectAttributes, whose 200 has none. `Vary` was already set before the operation runs.

## Test

`TestNotModifiedHasTheCachingHeadersOfTheFullResponse`

## Cost

None.
