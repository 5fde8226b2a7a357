# A removed delete marker stayed in the backup

## Found
By a model that tested the backup on real processes. A deletion reached the backup, the owner disabled the replication of delete markers, and a client removed the marker. A restore still ended that key with a marker.

## Cause
A follower ignored the removal of a marker unless a present rule replicated markers, although the target can have one from an earlier configuration.

## Fix
Every removal of a current marker starts a comparison of its key. A lifecycle rule's does not, because it exposes no version.

## Test
`TestRemovedMarkerReachesTheBackupWithoutMarkerRule`.
