# `undelete` silently omitted a displaced `null` version

## Found

By a model that tested the operator's tools.

## Symptom

A `null` version was deleted by its ID, and the key then got another one. `undelete` named no key and exited with 0, although `--overwrite` would have restored the version.
After such a restoration, a run without `--overwrite` could also fail for good, once the other `null` version was gone.

## Cause

Without `--overwrite`, the gateway took any `null` version for the deleted one, and did not look for it under the ID that it gets beside another.

## Fix

The gateway always looks under that ID, and tells the command if the present `null` version is another one. The command then lists the deleted one as skipped. It does the same for the second `null` version of a key whose first it has just restored.

## Test

`TestUndeleteReportsANullVersionThatAnotherHasDisplaced`.

## Cost

Two more reads of the index for each `null` version.
