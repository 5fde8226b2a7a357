# After a recovery, site-lost was refused with a wrong reason

## Found

By a model that tested the open suspicions of earlier checks.

## Symptom

Until `recover --release`, the refusal said that a leader lacks committed writes.

## Cause

The guard took every suspension of deletions for a contradiction.

## Fix

It names the recovery and the release. The refusal stays, because the site may hold writes that the recovery has lost.

## Test

The case "an unreleased recovery" in `internal/health/guards_test.go`

## Cost

None.
