# The checkpoint of a diverged leader outlived its repair

## Found

By a model that audited recovery.

## Symptom

A leader that lacked rows wrote a checkpoint. The consistency check repaired the replica, and a later recovery lost every object without a warning.

## Cause

Checkpoints and the change log came from one replica.

## Fix

From cluster version 5, a checkpoint is taken at a marker entry. One replica in each other site hashes the same state, and the manifest needs one equal digest.

The log had the same mistake: a leader that lacks a row computes no change for a conditional DELETE. Each replica now keeps a hash chain over its changes, and the
leader writes them only after other voters have confirmed it. A difference starts a consistency check, which compares the chain too. That check replaces the
diverged replica, and its successor writes the right changes.

An earlier attempt invalidated a replica's log once it learned of its divergence. That missed a divergence that later writes had overwritten, or that no check had found yet.

## Test

`TestCheckpointOfADivergedLeaderIsReplaced`, `TestCheckpointOfADivergedLeaderDoesNotCount`, `TestChangeLogHasTheDeletionsThatADivergedLeaderMissed`
and `TestUndeleteFindsTheDeletionsThatADivergedLeaderMissed`.

## Cost

Three replicas read the rows of a checkpoint instead of one. Each write of the log follows a confirmed read and one call to each other store of the cell.
