# An empty cluster formed on the bare mount points of all drives

## Found

By a model that compared the documented limits with the promises.

## Symptom

All nodes started with no drive mounted. They created a cluster on their system disks, and answered 404 for stored objects.

## Cause

All evidence of a cluster was on the drives, and its absence sufficed to create one.

## Fix

A creation needs positive evidence: every data drive of every answering node is a mount point, or the first voter has a permit. `init` writes one with the
first root key, which counts only if the node can delete it. An operator can also put one into the index directory.

| Rejected, without a measurement | Why |
| --- | --- |
| A marker outside the drives | The unit and the container have no writable directory there, and a cluster of 0.3.0 would lack it at its first start. |
| A command for every creation | Mounted drives need none. |

A container without `/proc` still [takes a bare directory for a mount point](bug-container-formatted-unmounted-drive.md).

## Test

`TestClusterWithEveryDriveUnmountedDeniesNoObject`, `TestClusterFormsOnMountedDrivesOrWithPermitInIndexDirectory`, `TestCreationPermitIsIssuedOnce`.

## Cost

A new cluster on plain directories needs one `touch` if its security directory is read-only, lacks the permit, or has been used before.
