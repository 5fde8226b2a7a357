# `tristore dev` formed no cluster beside an existing root key

## Found

By a model that reviewed the [creation permit](bug-empty-cluster-formed-on-bare-mount-points.md).

## Symptom

On a directory with a `root-key.json` but no cluster, `tristore dev` never became ready.

## Cause

The permit was written only together with a new root key.

## Fix

`dev` also issues it if the cluster file or all the nodes' directories are missing. Empty directories of a known cluster get none, because they may be bare mount points.

## Test

`TestDirectoryWithRootKeyGetsAPermitOnlyWithoutACluster`.

## Cost

None.
