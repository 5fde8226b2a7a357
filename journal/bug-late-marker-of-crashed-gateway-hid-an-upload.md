# The late delete marker of a crashed gateway hid a new upload in the backup

## Found
By a model that tested the backup on real processes. A proxy held the request for a marker while its gateway was killed. The next deleter sent the marker again, a client uploaded the same photo, and the first request arrived. A restore ended the live key with a marker, and exited with 0.

## Cause
A resumed deleter doubted its predecessor's request only if the key had been written since. Otherwise it sent its own marker without [the record](bug-late-request-reverts-replicated-tags.md) that makes a late one harmless.

## Fix
Every marker that was due before the task resumed counts as possibly sent. Unless it has arrived, its key gets that record. The key is also rechecked, which corrects the target's own current version.

## Test
`TestLateMarkerOfFormerTaskHidesNoLaterUpload`.

## Cost
Two empty objects for each marker that is due and missing when a deleter resumes. After an outage of the target, that can be its whole backlog.
