# The list of lost uploads omits empty objects and lost completions

## Found

By a model that tested the operator's tools on real processes.

## Symptom

Empty objects and completions of multipart uploads were acknowledged in the last seconds before all metadata was destroyed. `recover` exited with 0, and `unindexed-TIME.json` had none of their keys.

## Cause

The list has the records to which no index row refers. An empty object has no record, and the restored rows of an upload's parts refer to theirs.

## Fix

Open. Neither request writes to a data drive before its change is logged, so a recovery cannot tell a lost empty object from none, nor a lost completion from an upload in progress.
It could list all incomplete uploads as candidates, which was not attempted. `recover` and the runbook now state the omission, and refer to ListMultipartUploads.

## Test

`TestRecoveryListsALostCompletion`, which is expected to fail.

## Cost

None.
