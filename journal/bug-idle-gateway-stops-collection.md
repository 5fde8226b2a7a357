# One partly partitioned gateway stopped collection in the whole cluster

## Found

A model that reviewed the code, with a test on virtual time.

## Symptom

An idle gateway reached control, but no writable group. Collection, re-encoding and erasure stopped everywhere, with health `ok`.

## Cause

A gateway keeps its old spare extents until it has replacements, and their epochs bound the collectable epoch.

## Fix

A spare is discarded two epochs after its replacement was due. Epochs advance only while control is up, so the spares still
outlast an outage of control. That alone left the test failing in some runs, because of a [second
bug](bug-partitioned-maintainer.md).

## Test

`TestGatewayWithoutWritableGroupDoesNotStopCollection`.

## Cost

The first PUT through such a gateway after the partition may wait for an allocation.
