# Collection and audit at 25 billion objects

## Problem

Three reads of the collector had no bound. None showed in a test, because tests have few keys and extents. They were found by reading the code against a size of 25 billion objects.

## An upload larger than a message

`GetReferences` returned every locator of a key, and at about two million they exceed a message. The key's extents, and the audit of its range, then failed until the upload was aborted.

| Option | Consequence |
| --- | --- |
| Limit the parts of a key | Any number of uploads can share a key, and the limit would need a scan in each `PutPart`. |
| Page through a key | `CompleteMultipartUpload` moves locators between rows, so two pages are no proof (I5). |
| **Filter by extent at the store** | One snapshot, and the answer is bounded by the extent. |

The audit proves nothing, so it pages: a scan omits the parts of a key above 4 MiB, and the audit reads them by part number. The store still decodes all rows of the key for each judgment. The test uses 1 TiB of locators; 2,500 parts of 5 GiB did not load into the simulated cluster within a minute, so the failure above the message limit was not reproduced.

## One call to control for each extent

The audit read each extent's row with a call of its own. Keys are ordered by user and extents by time, so neighboring keys are rarely in one extent, and on a busy day a range refers to more extents than the cache holds. At one round trip between sites per key, nine auditors would need about two years. One call per page of 1,000 keys makes that 2.5 days (`docs/scaling.md`).

## A scan of the index for each unrecoverable extent

The keys of an undecodable stripe are unknown, so only a scan of the whole index proves that nothing refers to it. Each such extent made its own scan, with every row sent to the collector, under the timeout of 30 minutes for one extent. At full size no scan could finish, and each would start again in the next round. One lost group has 2,000 such extents.

Now one node scans for all of them, the stores filter by extent, only a page has a timeout, and a pause of four times its duration follows each scan. It holds no list of the records: each is moved and judged as it is found. The scan itself remains. A second index from extent to key would remove it, at the cost of a further row in every PUT. It reads [small ranges concurrently](erasure-period.md#hundreds-of-ranges).
