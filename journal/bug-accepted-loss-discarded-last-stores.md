# `attest --accept-data-loss` made the last nodes discard their stores

## Found

By a model that tested the fixes of the recovery on real processes.

## Symptom

With all nine index directories restored from copies, the command failed, and two or three nodes moved their stores aside. A repetition succeeded without those copies.

## Cause

The command abandons one store after another, which 0.3.0 did not do. Each then reported itself as current. After six, the others concluded that
the group could elect a leader without them, although an abandoned replica never votes.

## Fix

A store whose replicas are abandoned does not report itself as current.

## Test

`TestAbandonedStoresMakeNoOtherCopyDispensable`

## Cost

One pass over the store's replicas for each liveness heartbeat; not measured.
