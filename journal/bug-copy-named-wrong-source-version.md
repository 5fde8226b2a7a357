# A copy named a source version that it had not copied

## Found

By a model that checked recorded histories.

## Symptom

`x-amz-copy-source-version-id` named an older version, although the null version was copied. A client that moves objects would delete a version without a copy.

## Cause

A repeated attempt kept the header of the first one if its own source was the null version, which has no header.

## Fix

Each attempt removes the header first. No other header is set within an attempt.

## Test

`TestRepeatedCopyDoesNotNameTheSourceOfItsFirstAttempt`

## Cost

None.
