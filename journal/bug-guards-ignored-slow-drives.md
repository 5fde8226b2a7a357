# The guards counted slow drives as writable

## Found

By a model that tested the operator's tools on real processes.

## Symptom

With the drives of one site at 60 s per operation, `safe-to-stop` approved another site. Every PUT then got 503.

## Cause

The check for a writable group ignored the reports of slow drives.

## Fix

That check counts them as failed. The margin still counts them, because they hold their shards.

## Test

`TestCheckStop`.

## Cost

A stop is refused while every group would need a slow drive for writes. Reads that need such drives can still time out after an approved stop.
