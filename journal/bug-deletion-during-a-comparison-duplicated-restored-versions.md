# A deletion during a comparison duplicated restored versions

## Found
By a model that tested a failover on real processes. A client deleted an old version by its ID while its key was compared, and over 100 of 160 restored versions got a second copy. The next restore returned each twice.

## Cause
A version that had vanished, or whose read had failed, was not matched with its copy. It passed for a client's write, so all later restored versions passed for repetitions above it.

## Fix
A vanished or unreadable version orders no other. Any other error of the read repeats the comparison.

## Test
`TestDeletionDuringComparisonCopiesNoRestoredVersionAgain`.
