# A scope with `*` in its prefix was accepted

## Found

A model that used the product as an operator.

## Symptom

The scope `r:photos/*/u1/` was accepted, and matched none of the intended keys.

## Cause

Buckets and prefixes are matched literally.

## Fix

A new scope is refused if it has `*` anywhere but as the whole bucket name.

## Test

`TestScopeWithAWildcardIsRefused` fails without the fix.

## Cost

A new scope cannot name a prefix with a literal `*`. Existing ones keep working.
