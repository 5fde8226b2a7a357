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

## Back in 0.6.0
A model that listed the known issues noted that regression. A node can tell such a restore from a crash, so it is no necessary limit.

The lock file's birth time returns, but no longer decides alone. Each [witness file](asynchronous-witnesses.md) also holds its own birth time. A store waits only if it is a copy, a witness's file is a copy, and fewer than two sites have an original witness.
A deleted `LOCK`, a move of all index directories, and a move of all data drives therefore each start unaided. An unknown birth time counts as the original.

Comparing only the witness files was the first plan. It would have stopped a cluster whose data drives were moved, although its index was untouched.

On real processes, nine machines were restored with `cp -a` from copies that lacked an overwrite. Release 0.5.0 returned the old object with health `ok`. The cluster now waits, health prints the attestation with its warning, and a restart after that attestation needs no other.
`TestCopiesOfAllFilesWaitForAnAttestation` and `TestWitnessFileRevealsThatItIsACopy` show it. `rsync` was not run again.

The cost is one `statx` for each witness record, two unsynced changes of an inode per store and second, and one attestation after a whole stopped cluster is moved by copying.
