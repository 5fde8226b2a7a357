# A refused upload from a slow client is reset

## Found

By a model that tested S3 clients on real processes.

## Symptom

A client that sends 3 MB at 500 KB/s before it reads gets a broken pipe instead of `503 SlowDown`. A client that reads after a failed write, or sends `Expect: 100-continue`, sees the 503.

## Cause

A closing connection discarded input for 2 s, whatever the progress of the client.

## Fix

The 2 s are renewed while the client sends at the minimum rate. A first limit of 16 MiB still reset videos. The connection still counts against its limit. It is not renewed during a shutdown, while more than half of the 256 slots for refusals are in use, or if it holds an admitted slot of a full server. In those cases the client is still reset.

## Test

`TestRefusedUploadIsDiscardedWhileItProgresses`.

## Cost

A refused upload can hold its connection for as long as an accepted one.
