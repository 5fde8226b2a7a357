# A recovery missed the copies that the collector had moved out of an undecodable extent

## Found

By a model that tested [the requirement of a version ID](bug-recovery-matched-a-seed-by-chance.md), which caused it.

## Symptom

After an accepted loss, 40 of 40 unchanged objects were listed as dangling, and the release let the collector delete their copies.

## Cause

The record table of such an extent is unreadable, so the collector takes the records from the index, and writes their copies with the version ID 0. Later rewrites keep it.

## Fix

A record with that ID counts for any version of its key whose ETag its bytes match. Release 0.3.0 writes such records too, so the writer is unchanged.

## Test

`TestCopiesMatchRecordsWithoutAVersionID`

## Cost

The recovery reads those objects.
