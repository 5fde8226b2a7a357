# `undelete` locked a delete marker

## Found

By a model that tested the operator's tools, before the release of 0.6.0.

## Symptom

In a bucket with a default compliance retention, a restored delete marker could not be removed until that retention ended, so the version below it stayed hidden.

## Cause

The fix that gives [restored versions the default retention](bug-restored-version-lacked-default-retention.md) did not exclude markers, as the creation of a version does.

## Fix

`RESTORE_VERSION` gives a marker no lock. Release 0.5.0 gave it none either, so the replicas of both releases agree.

## Test

`TestUndeleteGivesNoRetentionToADeleteMarker`.
