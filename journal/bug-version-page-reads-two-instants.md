# A page of versions showed a state of a key that never existed

## Found

A model that tested S3 clients, from a lead.

## Symptom

With over 4 MiB of rows for one key, a page had a version that was deleted first, and lacked one that was deleted later.

## Cause

The range ended its result within the key, counting fields that it does not return, and the gateway joined it with a later read.

## Fix

From cluster version 5 on, the size of rows ends a client's read only between keys. A first attempt did that for every read.
`TestLongHistoryIsReadInBoundedPages` showed that it also removed the bound from the much longer pages of maintenance scans.

## Test

`TestOneReadListsAllLargeVersionsOfAKey`.

## Cost

One read decodes all of a key's rows in the page, one at a time, however large they are.
