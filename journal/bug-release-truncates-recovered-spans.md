# The release of a recovery dropped the fence of old stores

## Found

By a model that tested the metadata recovery.

## Symptom

After the recovery and release of 17 key spans, the old stores returned and served an object that had been deleted since.

## Cause

The release kept only the last 16 of the spans that retire old replicas.

## Fix

The header keeps them all.

## Test

`TestOldStoresServeNothingAfterTheReleaseOf17Spans`.

## Cost

The header, which every node receives in each epoch, keeps two keys for each recovered span.
