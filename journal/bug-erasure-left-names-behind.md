# An erasure was complete while names remained

## In the records of jobs

**Found** on real processes, with a feed, a webhook, a replication to a second cluster and an inventory. The search tool had only decrypted objects of more than one chunk, so it saw neither feed segments nor
the records of jobs. With short objects and decompression, it found three of four deleted keys after `erase status` had reported the end, and two after the inventory files were deleted and erased too.
Contents and feed segments were gone.

| Record | Kept | For | Fix |
| --- | --- | --- | --- |
| Task of an inventory | The last key of its span | A day or a week | A complete part has no position. |
| Task of a scan | The last key of its second pass | Until the next scan | The end of every pass clears it. |
| Task of a removed replication | Its failed keys | An hour, or longer if gateways restart | The cleaner of feeds deletes obsolete records before each report. |

A replication always has a feed, so every erasure of such a cluster starts again after that report, and covers the deleted record.

`erase status` also said that everything was erased while inventory files had the keys. Two options were rejected on paper. Waiting for the files takes 14 days, and deleting them destroys objects that the user may have read or not.
The status now lists inventories and replications as copies that it does not cover. The failed keys of a running replication leave its record within a minute of their deletion, but only if the target answers, so they are listed with it.

## In a table without unnamed records

**Found** by reading, and shown in virtual time. A name table is written before its output, and only the measurements of unnamed records examine it. If the output got only clear text, because the encrypted
records were unreadable or its ten minutes had ended, nothing examined the table. It still copied the output's erasure time, so its names stayed for the life of the output.

Marking the output's row from the repacker would not survive a crash. The measurement of a first table now scans its output up to the first unnamed record, which is normally in the first stripe.

## In the scratch database of a finished recovery

**Found** by `TestRewriteThatSpansARecoveryLosesNothing`, in 8 of 18 runs. The search reads the disks as a power loss could leave them, and found a wrapped key in `recovery/database`. The restoration had removed
that directory without a sync, and the purge synced only if it still existed. The purge now always syncs. A real filesystem normally commits such a removal within seconds.

## Tests

`TestErasureLeavesNoKeyInTheRecordsOfJobs` and `TestErasureCoversATableWhoseOutputHasOnlyClearText`. Both failed before. With the fixes, the run on real processes found the keys only in the inventory files, and none once those were deleted.
