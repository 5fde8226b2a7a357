# `quarantine_period=1M` meant one minute

## Found
By a model that tested the operator's tools.

## Symptom
An operator who meant a month would have ended `undelete` for everything older than a minute.

## Cause
Durations ignore letter case.

## Fix
A number with only the unit `M` is refused as ambiguous. `1H30M` and `20MS` remain valid.

## Test
`TestInvalidFilesAreRefusedByName`.

## Cost
A node whose cluster file has such a value does not start until it is corrected.
