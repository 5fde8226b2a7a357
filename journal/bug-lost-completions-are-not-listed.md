# The list of lost uploads omitted empty objects and lost completions

## Found

By a model that tested the operator's tools on real processes.

## Symptom

Empty objects and completions of multipart uploads were acknowledged in the last seconds before all metadata was destroyed. `recover` exited with 0, and `unindexed-TIME.json` had none of their keys.

## Cause

The list has the records to which no index row refers. An empty object has no record, and the restored rows of an upload's parts refer to theirs.

## Fix

Neither request wrote to a data drive before its change was logged, so a recovery could not tell a lost empty object from none, nor a lost completion from an upload in progress.
`recover` therefore lists every incomplete upload that has parts as a candidate.

From 0.5.0, empty content writes a marker. The plan was a record of zero bytes in the object's row, and reading the code ruled it out. The collector proves a reference by overlapping bytes and
quarantines an extent with no referenced byte, so it would have deleted the extents of live empty objects. An extent without garbage bytes counts as erased, so the key of a deleted one would have stayed in its record table.
Release 0.4.0 also rejects a record table with such a record, which would have needed a cluster version.

The marker is instead an ordinary record of one byte to which no row refers. Reads, copies, the repacker and the audit never see it, and the collector and an erasure treat it like the record of a failed PUT, in 0.4.0 too.
A recovery finds it for as long as it would find an overwritten object, because its quarantine waits for the log. Its checksum seed tells it from an object of one byte.

The list also had both copies of a repacked record, which doubled the size. It now has one for each checksum seed and length.

## Test

`TestRecoveryListsALostCompletion` and `TestRecoveryDoesNotListRepackedObjectsAsUnindexed`. `TestRecoveryListsALostEmptyObject`, `TestRecoveryListsNoRecoveredEmptyObject` and `TestEmptyObjectsOutlastTheErasureOfTheirMarkers`.

## Cost

After the cluster serves again, `recover` lists the uploads of each bucket, and reads the parts of each upload.
An empty PUT takes a stripe write, and is refused in a full cluster. Its marker is garbage, so an erasure cycle rewrites its extent once, unless the repacker has done so.
The row of a multipart object does not keep the version IDs of its parts, so a recent empty part is listed even if it was recovered.
