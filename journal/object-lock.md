# Object Lock

The problem, the place of the check and the rights come from commit 261b4f9. The treatment of time is new.

## Problem

With one administrator's access key, every version of a photo was destroyed beyond `undelete` in 27 s: delete the versions, shorten
`quarantine_period`, start an erasure. Nothing in a version's row could refuse a deletion. [admin-certificate.md](admin-certificate.md) closes the
second and third step, and this entry the first.

## Where a lock is checked

| Option | Verdict |
| --- | --- |
| The gateway reads the version, and then deletes it | Rejected without building it. A lock can commit between the two, and lifecycle rules do not pass a gateway. |
| The range checks the row when it applies the deletion | Chosen. `DELETE_VERSION` and `EXPIRE` already share one function that has read the row, so the check costs no read. |

The only other way to lose a version is the overwrite of a null version while versioning is suspended. A check there would need a
status for a PUT that S3 does not have. Instead, a range that has ever had object lock keeps it and keeps versioning enabled, whatever a
later configuration says. Control refuses such a configuration too, so the two differ only after a recovery of control, which then copies the
configuration back from the ranges.

## The default retention

The range applies it, because a gateway's map can be a heartbeat old, or much older in a partition. A versioned PUT does not decode its row, so
a requested lock travels in the mutation's arguments, and the range appends the final lock to the encoded row. With the lock in the row, every
PUT would need a decode to find out whether the default applies.

## Time

A state machine has no clock, so the mutation carries the instant up to which retentions have ended. Commit 261b4f9 sent the gateway's cluster time.
A start of all nodes with clocks that are ahead moves that time, and so does a jump of the gateway's monotonic clock. Either ended every compliance retention.

| Option | Verdict |
| --- | --- |
| The range's time floor | Rejected on paper. It advances only with writes, and follows steps too. |
| The cluster time minus all steps since the creation of the cluster | Rejected on paper. A cluster that was created in 1970 would delay every retention by decades. |
| The offset of the clock history in each lock, as in a lifecycle rule | Rejected on paper. After a step forward, an "extension" to a slightly later date would store the new offset, and end the retention at once. |
| The end as two times: the date, and the elapsed time at that date | Chosen. Both must have passed, and an extension keeps the later of each. |

The range computes a default retention, so every new version carries the gateway's clock offset. It is zero, and then absent, in a cluster without steps.
It was first one of the mutation's arguments, which an ordinary PUT lacks: after any step, each of nine replicas would have allocated them for every PUT.
The map and the time reach a gateway separately. With a map from after a step forward and a time from before it, the plain offset would put the end in the past.
The offset is therefore capped at the gateway's time minus the recorded elapsed time.

Whose clock says that the end has passed:

| Option | Verdict |
| --- | --- |
| The gateway's, capped at two minutes past the recorded elapsed time | One jump of a monotonic clock ends a retention up to two minutes early. |
| Only the recorded elapsed time | No clock is read, but the record is written every 40 s. The cleanup of ceph/s3-tests deletes right after the date, as users would. |
| Control's leader for every deletion of a version | It puts control on the path of object requests. |
| The record first; after a refusal, the earlier of the gateway's and the leader's time | Chosen. Only a refused or a just-expired deletion costs a second commit and one request to control. |

If control does not answer, the gateway cannot tell a running retention from one that ended after its map, so it answers `SlowDown` and not `AccessDenied`.

An expiry uses only the record. It carries the end of the retention that its scan saw pass, so an extension after the scan always wins.

The elapsed time still absorbed steps of under two minutes, so [a measured time replaced it](bug-small-clock-steps-ended-retentions.md).
If the cluster time is ahead when a client sets a date, and is never reset, the date is reached early; nothing contradicts that time.

## Rights

The plan had two new rights, to delete versions and to bypass governance. A third was needed: without `l`, any key that can upload could
put a compliance retention of 100 years on its objects, which no erasure can end.

The bypass header of a caller without the right is ignored, and not refused, because the cleanup of ceph/s3-tests
sends it with every deletion. The refusal of a locked version then names the missing right.

## A wrong guess: the quarantine covers everything else

A test tries five ways in which a key without scopes can remove the only version of a key. One failed: the key suspends versioning and overwrites the
null version, which every object from before versioning is. The row was in the change log and the bytes in quarantine, but `undelete` skipped it silently, because
a key has only one null version. With `--overwrite` it now returns under a version ID.

## Checks

The 37 tests of Object Lock in ceph/s3-tests pass on nine processes. The model below detects a retention that ends 5 s early.

The model of the fault harnesses gives each locked version its own history of retentions, holds and deletions. A refusal needs a lock that applied when the request
started, and a success one that had ended when it returned, each within 2 s. Its retentions last seconds, so that it needs no bypass to clean up.
The shortest default retention is a day, so only `test/correctness` covers that. Command checksums and cross-checks hash whole mutations and results, and needed no change.
