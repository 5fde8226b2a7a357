# Two tests expected an overwrite to keep its provisional time

## Found

By CI, in `TestPutGetDeleteReportReleasedBytes`.

## Symptom

The stored `modified_ms` was 1235, and the test expected the 1234 that it had sent. Six concurrent processes on four cores failed 43 times in 50 s.

## Cause

The tests were wrong. All their objects have one time, so an overwrite is [provisional](bug-delayed-put-keeps-last-modified.md), and its confirmation
adds the duration of the first commit. In virtual time that is almost always below a millisecond.

## Fix

The replaced object has an earlier second, and the comparisons stay exact. A build that delays each confirmation by 3 ms made this test and
`TestCompletionKeepsExactlyTheListedParts` fail, and no other in `internal/index`, `internal/object`, `internal/s3` and the expiry and collection packages.

## Test

Both pass 50 times with delays of 3 ms and 1.1 s.

## Cost

None.
