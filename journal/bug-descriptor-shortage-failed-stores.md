# A shortage of file descriptors failed the stores

## Found
By a model that opened 1,100 idle connections to a gateway whose limit of descriptors was 1,024.

## Symptom
The node's idle index and control stores failed, and health advised replacing the index drive. Release 0.3.0 passed the same test.

## Cause
Since 0.4.0 a store opens its tables every second to compare their fingerprints, and took `EMFILE` for a failure of its drive. That only made the fault easy to reach:
any flush, compaction or new WAL failed the store in the same way, and nothing kept clients from taking every descriptor.

Reading the other paths that open files found two more cases. A data drive that could not be opened at the start was reported as unusable.
Worse, if only one copy of its superblock met the shortage, the drive opened with the other one, which can lack the last fence.

## Fix
- The lowest filesystem layer of a store repeats an operation that gets `EMFILE` or `ENFILE` every 20 ms. That time does not count as a hung drive.
- A store that meets the shortage while it opens is not ready, which is no failure. A data drive has no report until it opens, and needs both superblock copies to be read.
- Client connections get at most a third of the descriptors, whatever `s3.max_connections` says.

| Rejected | Reason |
| --- | --- |
| Skip only the check of the fingerprints | It passes the test, and the next flush still fails the store. |
| Only limit the connections | Shard files, tables and other processes exhaust descriptors too. |
| Return the error to Pebble | It panics at a failed WAL or MANIFEST, and repeats a failed compaction without a delay. |
| Wait for a bounded time | A longer shortage then fails the store, and the restart costs its confirmation. |
| Wait in `Open` and `Close` too | A node could then not shut down. |

## Test
`TestShortageOfDescriptorsDelaysAStoreAndDoesNotFailIt`, `TestStoreClosesAndKeepsItsRowsDuringAShortageOfDescriptors`,
`TestShortageOfDescriptorsAtAStartFailsNoDriveAndLosesNoFence` and `TestConnectionsTakeAtMostAThirdOfTheDescriptors`.

## Cost
A store whose log waits for a descriptor falls silent after 5 s, like one with a stalled drive, and its groups fail over.
With a limit below 15,726 descriptors, a gateway with 1 GiB accepts fewer connections than before.
