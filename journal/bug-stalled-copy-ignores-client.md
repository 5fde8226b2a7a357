# A copy that waited for storage sent no status, and outlived its client

## Found

A model that tested S3 clients.

## Symptom

With stalled drives, a copy sent nothing for over 5 s, and committed after its client had disconnected.

## Cause

Only a read of the source sent white space, and nothing reads while the copy waits for its writes.

## Fix

A timer sends the white space from when the source is found. A failure to send cancels the copy, and a cancelled write starts no
commit.

## Test

`TestStalledCopySendsItsStatusAndEndsWithItsClient`.

## Cost

One goroutine for each copy. Noticing a disconnection takes up to two intervals of 1 s, and a commit that was sent cannot be
withdrawn.
