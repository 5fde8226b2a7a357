# `remove` approved a node whose slot had one damaged block

## Found

By a model that tested the core on real processes.

## Symptom

During a site outage, `remove` gave up a node without `--accept-data-loss`, although an object was unreadable without it. The node's shard file had a flipped bit under another object.

## Cause

The guard took the marked slot for an empty one.

## Fix

That of the [extent with many damaged slots](bug-guards-ignored-damaged-extent.md).

## Test

The case "also on the target" in `TestDataLossRisks`.

## Cost

None beyond the refusal.
