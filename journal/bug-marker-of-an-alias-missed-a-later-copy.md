# The delete marker of an alias missed a later copy

## Found
By seed 9039 of the backup's property test. A restore returned a deleted key.

## Cause
A key had an alias whose current version was a delete marker. It no longer needed the alias, so its next copy went under its own name. The next deletion found the alias's marker, and added none.

## Fix
That deletion puts its marker under the key's own name, and a restore reads it there.

## Test
`TestMarkerCoversCopyThatFollowsDeletedAlias`.
