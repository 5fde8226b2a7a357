# A requested scrub skipped extents that were quarantined meanwhile

## Found

By a model that read the code of the storage tier. It was not shown on real processes.

## Symptom

`scrub --wait` could end without having read an extent that `undelete` still needed.

## Cause

Control finds quarantined extents by the time of their quarantine, and looked only at those from before the request. An extent that was quarantined before its turn was in neither list.

## Fix

While a request is unfinished, both the scrubber's listing and the status examine every quarantined extent. The leader remembers that a request has finished, and a request counts for at most `scrub_period`.

## Test

`TestRequestedScrubIncludesAnExtentThatIsQuarantinedBeforeItsTurn`

## Cost

During a requested scrub, control reads the rows of all quarantined extents once a minute.
