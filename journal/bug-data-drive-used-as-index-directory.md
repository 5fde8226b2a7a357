# A data drive that was mounted as the index directory received both stores

## Found
By a model that tested the operator's tools on real processes.

## Symptom
A node started with its index drive and a data drive swapped. It created both stores on the data drive, without a finding.
After the correction they stayed there, with a deleted key and the root secret, although an erasure succeeded.

## Cause
Any directory without a label counted as a new drive.

## Fix
Reading the label fails for an unlabeled directory that has a superblock. Every path that labels a directory begins with that read:
the admission of a store, a recovery, and the creation of a cluster. A recovery's survey therefore reports a failure, and not a lost store.

## Test
`TestDataDriveIsRefusedAsIndexDirectory`.

## Cost
None. A data drive that an earlier release has labeled still opens, because its stores may be voters. Stores that it left on a data drive must be deleted manually.
