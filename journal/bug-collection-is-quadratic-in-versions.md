# Collection was quadratic in one key's versions

## Found

By a model that tested the cluster under stress.

## Symptom

With 374,236 versions of one key in an extent, its measurement timed out after 30 minutes, with health `ok`.

## Cause

Each batch of 1,000 records read all locators of the key in that extent, and searched them once per record. Each relocation of 128 records
made every replica read all those versions too.

## Fix

A measurement keeps the sorted locators of each key that has at least 32, and reads them again only after it has raised the floor.
From cluster version 5 a relocation names its version, and the range searches the other rows only if that one lacks the locators.

## Test

`TestKeyWithManyRecordsIsReadAgainOnlyAfterItsFloorIsRaised`, `TestSnapshotFindsEveryOverlap`, `TestRelocationOfAVersionReadsNoOtherVersion`.

## Cost

12 bytes per retained locator, and up to two more point reads per relocation. One read still returns all locators of a key in an extent.
A batch of relocations with a multipart, null or just deleted version still searches them. The original case was not repeated at its size.
