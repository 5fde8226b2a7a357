# The list of lost uploads omits empty objects, and omitted lost completions

## Found

By a model that tested the operator's tools on real processes.

## Symptom

Empty objects and completions of multipart uploads were acknowledged in the last seconds before all metadata was destroyed. `recover` exited with 0, and `unindexed-TIME.json` had none of their keys.

## Cause

The list has the records to which no index row refers. An empty object has no record, and the restored rows of an upload's parts refer to theirs.

## Fix

Partly fixed. Neither request writes to a data drive before its change is logged, so a recovery cannot tell a lost empty object from none, nor a lost completion from an upload in progress.
`recover` therefore lists every incomplete upload that has parts as a candidate. Empty objects remain unlisted, as `recover` and the runbook state.

The list also had both copies of a repacked record, which doubled the size. It now has one for each checksum seed and length.

## Test

`TestRecoveryListsALostCompletion` and `TestRecoveryDoesNotListRepackedObjectsAsUnindexed`. `TestRecoveryListsALostEmptyObject` is expected to fail.

## Cost

After the cluster serves again, `recover` lists the uploads of each bucket, and reads the parts of each upload.
