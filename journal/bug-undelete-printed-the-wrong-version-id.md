# `undelete` printed the wrong version ID

## Found

By a model that tested the operator's tools.

## Symptom

With `--overwrite`, a `null` version returns under an ID if the key has another `null` version. The command still printed `version null`. An operator who deleted that version, as the runbook for a stolen key says, destroyed the other object.

## Cause

The gateway assigns the ID, and its response did not say so.

## Fix

The response has a flag. The ID itself is in the row. A dry run, which restores no earlier `null` version for the gateway to find, takes that from its own outcomes. A gateway of release 0.5.0 sends no flag.

## Test

`TestUndeleteReportsTheIDThatADisplacedNullVersionGets`.
