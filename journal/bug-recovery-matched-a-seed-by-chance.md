# A recovery moved a version to another one's bytes, whose seed matched by chance

## Found

By a model that tested [the repetition of relocations](bug-accepted-loss-loses-repacked-objects.md), which caused it.

## Symptom

After an accepted loss, 6 of 40,000 deleted versions of one key returned the bytes of one of its 400,000 later versions.

## Cause

A record counted as a copy if its key, length and 32-bit seed matched.

## Fix

It must also have the version's ID. The IDs of parts are not in an object's row, so their copies count only if every dangling record of the version has one,
and either two seeds match or the key has at most 4,096 pairs of versions and records. A wrong match then has a probability of about one in a million.

## Test

`TestSeedThatMatchesByChanceMovesNoVersion`

## Cost

A multipart object with a single dangling record, in a key with thousands of records, is read and compared with its ETag.
