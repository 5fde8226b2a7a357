# Stores that were restored from copies of their files served deleted objects

## Found
By a model that reviewed the documented limits.

## Symptom
All nodes were stopped, and the directories of one site were copied. That site and a second one deleted a key. The first was restored, and started with the third: the key was served again.
So it was after all nodes were restored from simultaneous copies.

## Cause
Every running witness agreed with the copies, and so proved them. The [argument that no rule can refuse this](rollback-evidence.md#runs-that-no-voter-can-distinguish) assumed that a copy equals its original.
That holds for the contents of the files, but not for their inodes.

## Fix
A store records the birth time of its lock file, which Linux lets no program set. With another one it is a copy, and no witness proves it. It records the new time once a leader has confirmed all its replicas, or an operator has attested it or accepted a loss.
No rule of the election has changed: its model already has any number of unproved replicas with any rollback.

`rsync` skips a file whose size and modification time are unchanged, so the store sets the lock file's modification time once a second.
A model that tested this fix found that `rsync --checksum` kept the empty lock file, and the deleted key was served again. The store now also gives the file a random size of up to 64 KiB,
so a copy of it is equal in one of 65,536 restores. It truncates by path: closing a descriptor would release the lock, and a hole needs no free space. Nothing reads the size, so losing it is harmless.

| Rejected | Reason |
| --- | --- |
| The inode number | ext4 reuses it when a directory is deleted and copied back. |
| The time of the last change of the inode | `chown` and `chmod` change it, so a restart without a restore could need `attest`. |
| The birth time of the directory | `rsync` keeps the directory. |
| Moving a copy aside | It can be current, as after a move to a larger drive, and it can be the last copy. |

The rest is open. A snapshot of a drive, a filesystem or a virtual machine keeps the birth time, and [no fix is possible](rollback-evidence.md#runs-that-no-voter-can-distinguish) for it.
Also undetected are a restore that overwrites the lock file in place (`rsync --inplace`), the return of an original in place of its copy, copies from before 0.4.0, and all copies on a filesystem without birth times.

## Test
`TestCopiedFilesAreNotProvedByWitnesses`, `TestCopiedFilesAreProvedAgainOnceCurrent`, `TestAcceptedLossContinuesFromCopiedFiles`, `TestDriveCheckResizesLockFileAndKeepsItsBirthTime` and `TestDriveCheckTouchesLockFileAndKeepsItsBirthTime`.
On real processes and ext4, restores with `cp -a` and with `rsync -a --delete` served the deleted key before the fix, and wait after it. Images of ext4 and XFS that were copied while mounted, as a power loss leaves them, kept the birth time of a file.

## Cost
One field in a row that release 0.3.0 preserves, and two unsynced changes of an inode per store and second.
A store that was moved by copying, or whose lock file was deleted, does not count for an election until it is confirmed. If that leaves fewer than six proved voters and five confirmed ones, the group needs `attest`.

## Removed in 0.5.0
The check had a cost that a model found on real processes: after a crash, an operator who deleted the stale `LOCK` files stopped the whole cluster until `attest`. So did a failing `statx`.
Since [two sites prove no store](rollback-evidence.md#two-sites-prove-no-store), the first symptom above waits whether the copies are files or snapshots, so the birth time and the changes of the lock file are deleted.
Moving the identity to another file was rejected, because it would keep a second mechanism that covers only some copies.

The second symptom is back: a restore of all machines from simultaneous copies of their files serves the state of the copies, as snapshots always did. That is beyond the tolerated faults.
`TestClusterRestartsUnaidedAfterHarmlessChangesOfItsFiles` fails on 0.4.0.
