# A page of versions showed a state of a key that never existed

## Found

A model that tested S3 clients, from a lead.

## Symptom

With over 4 MiB of rows for one key, a page had a version that was deleted first, and lacked one that was deleted later.

## Cause

The range ended its result within the key, counting fields that it does not return, and the gateway joined it with a later read.

## Fix

Within a key, only the returned bytes end a result. Those of a page of 1,000 versions are far below the limit.

## Test

`TestOneReadListsAllLargeVersionsOfAKey`.

## Cost

One read decodes all of a key's rows in the page, one at a time, however large they are.
