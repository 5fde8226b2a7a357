# Object Lock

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

A state machine has no clock, so the mutation carries the cluster time, which is the median of the three sites.

- The range's time floor was the first idea. It advances only with writes, so a retention in an idle range would never end.
- A mutation without a time treats every retention as running. That is what a gateway with an outdated cluster version sends.
- An expiry carries the date of the retention that its scan saw end, and not the scan's time. An extension after the scan therefore always wins, and an expiry of an unlocked
  version has the format of the previous release.

## Rights

The plan had two new rights, to delete versions and to bypass governance. A third was needed: without `l`, any key that can upload could
put a compliance retention of 100 years on its objects, which no erasure can end.

The bypass header of a caller without the right is ignored, and not refused, because the cleanup of ceph/s3-tests
sends it with every deletion. The refusal of a locked version then names the missing right.

## Checks

- All 358 tests of ceph/s3-tests that are in scope pass on a development cluster of nine nodes.
- The model of the fault harnesses gives each locked version its own history of retentions, holds and deletions. A refusal needs a lock that applied when the request
  started, and a success one that had ended when it returned, each within 2 s. It detects a retention that ends 5 s early. Its retentions last
  seconds, so that it needs no bypass to clean up. The shortest default retention is a day, so only `test/correctness` covers that.
