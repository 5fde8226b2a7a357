# A notification filter in URL encoding matched nothing

## Found
By a model that compared the product with users' reports about other stores.

## Symptom
The prefix `year%3D2027/` was accepted, and gave no event for `year=2027/photo.jpg`. Amazon S3 requires that encoding.

## Cause
Filters were compared literally.

## Fix
A filter matches both literally and decoded. Decoding alone was rejected: a stored rule with the prefix `c++/` would silently lose its events.
The check of the rule's rights, and the clipping of gaps, cover both readings.

## Test
`TestFiltersMatchLiterallyAndInURLEncoding`.

## Cost
A filter with `+` or an escape can select keys in its other reading too.
