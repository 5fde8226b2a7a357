# A full cluster records its deletions in tombstones

## Problem

Once a full cluster has [exhausted its reserve](bug-change-log-exhausted-the-reserve.md), its log stops, and quarantines end without waiting for it.
A recovery then restored the deleted keys, whose reads failed.

## Options

| Option | Result |
| --- | --- |
| Keep the extents until the log has the deletion | It is what `TestFullClusterKeepsTheExtentsOfItsRecoveryPoint` required, and is impossible: without a free byte, the log waits for the space and the space for the log. That test was replaced. |
| A further reserve | The log exhausts any reserve, only later. |
| Drop every recovered row whose files are gone | It would hide lost data. |
| Truncate the shard files to zero bytes | This was the plan. A crash, a write that found no space and a faulty restore leave empty shard files too, so they prove no deletion. |
| An empty file with a name of its own | Chosen. It needs no block, and can take the inode and the directory entry of the shard file. |

Control tells the collector since when the recovery points may lack changes. Only an extent that was quarantined after that time gets tombstones, so a cluster with a current log has none.

## What a tombstone proves

It proves only that the lost history no longer referred to the extent. The row was deleted, overwritten or relocated, and removing a relocated row would hide a live object.
`recover` therefore first moves rows to the copies that it finds, and then removes a row only if all of these hold:

- Drives in two sites have the tombstone.
- Every later extent was scanned completely, has tombstones itself, or was never written. An output is allocated after its inputs.
- The key has no unreferenced record that could be the row's copy. For a multipart object, any such record could.
- For an incomplete upload, all parts qualify. A client may have replaced just one, and no mutation removes a single part.

Every other row stays, and is listed as dangling, as before.

Two cases were missing from the first rule. The sealer gives an output that has lost most of its files a seal of zero blocks, so a repeated recovery would have scanned it as empty; an empty extent therefore counts as unwritten only if no file has a block, or its seal precedes the recovery point.
And a recovery returned a quarantined extent to the collector without looking at its files, if its quarantine could not have ended yet. The runbook for a full cluster lowers `quarantine_period`, and the stalled log loses that change too.
Such an extent would have counted as unreadable, and kept every earlier row. The files now decide alone.

## Results

On nine processes of `tristore dev` with full drives and a stalled log, 20 of 40 objects were deleted, and 20.6 MB were freed. All index directories were then deleted. In one run each,
release 0.4.0 restored the 20 keys, and answered their GETs with status 500. With 12 tombstones, all 20 gave 404, and the other 20 objects were intact.

The tests are in `test/correctness/recovery/tombstone_test.go`.

## Drives that leave the group

One run of the simulation failed because a tombstone remained two minutes after all objects were deleted. Its log was not kept, and the failure did not recur, so the cause is inferred from the code.
The group's maintainer lists only the current drives, and the sweep of moved slots listed only shard files. The faults that delay the log also replace drives, so a former drive or the destination of a cancelled move kept its tombstones for good.

The sweep of moved slots now expires them, by the same rule of two sweeps. Deleting them at once would be wrong: a recovery from the late log can restore a map in which that drive is still a member.
Without the change, `TestTombstonesEndWithTheLagOfTheLog` finds them on 6 of 18 drives. With tombstones forced for every deletion of the first 30 s, `TestOperatorBesideDamage` failed with the original message without the change, and passed with it, in one run each.

## What release 0.5.0 lacked

- The [crash of a collector](bug-collector-crash-left-dangling-keys.md) left no tombstones until release 0.6.0.
- Until then, a [late log that control did not hear](bug-unheard-log-left-dangling-keys.md) left none either.
- Nor did a tombstone show the outputs of its extent, so the objects of a [vanished output](bug-vanished-output-is-listed-as-deleted.md) were listed as deleted.
