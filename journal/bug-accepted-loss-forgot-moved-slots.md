# A recovery from old copies lost objects that a drain had moved

## Found

By a model that tested the operator's tools on real processes.

## Symptom

The index directories were copied, half of the drives were drained, and the quarantine of the moved files ended. After `attest --accept-data-loss` from the copies, 15 to 25 of 45 unchanged objects were unreadable, most of them permanently, although all their shards were on online drives.

## Cause

The restored placement groups named the old drives, which had no files. Open extents were therefore sealed with length 0, and the copies of repacked objects were not found. The files are copied back only after the release.

## Fix

The inventory of a drive counts its files by group and slot. Before the restored control serves, a slot whose drive has none of its files goes to the drive that has the most. If the slot's drive does not answer, or has deleted only some of the files, the slot moves only if the log of control shows it complete on a drive that has more files of it.

The first fix left a slot on any drive with one of its files, so copies that were restored during the deletion still lost objects. The counts alone do not decide that case, because the source of an earlier move can have more files than the slot's drive. It therefore needs the log to have the move, which precedes the deletion by the quarantine.

## Test

`TestAcceptedLossKeepsObjectsThatWereMovedAfterTheCopies`, `TestAcceptedLossReadsObjectsThatWereMovedFromDisconnectedDrives`, `TestAcceptedLossKeepsMovedObjectsWhoseSourceFilesArePartlyDeleted`.

## Cost

It needs cluster version 5. The drain itself is lost with the other changes, so the emptied drives are active again.
If disconnected drives leave a group without files undecodable, the recovery can refuse until they return (`TestAcceptedLossKeepsMovedObjectsInAnyLayoutOfDisconnectedDrives`).
