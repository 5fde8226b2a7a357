# A replication forgot a version that it had skipped

**Found** by a recorded history on real processes. After 220 s of faults, the target lacked one of 792 versions, while `admin jobs` showed no failed key and a lag of 9 s.
Two sites had been killed about when that key was due, and the tasks had moved when the gateways returned. The logs do not name skipped versions, so that run's cause is inferred.

A comparison continues after a version that is unreadable or rejected, so that one bad version does not hold back the newer ones. Only the task's memory knew of that, until the retry
or the next stored record. A successor read the same events again, found the newest version at the target, and assumed that all older ones preceded it. Only a verification would have found the gap.

The first guess was a self-copy, because the missing version was one, and repacking moved its bytes at that time. `WriteRange` follows such a move by the version's ID, so it was not counted as vanished.

**Shown** on nine processes with a version whose metadata the target rejects, and a kill of all nodes once the next version had arrived: no failed key remained. Without the kill, the key was listed.

| Option | Verdict |
| --- | --- |
| Store the failure list before copying a newer version | It needs a second path for a full list, and a scan's list does not protect a follower. |
| Compare the histories whenever an event names a version older than the target's current one | The listing runs ahead of the feed, so a busy key would pay one request per version in most batches. |
| Compare every key after the start of a task | A successor does not know how far its predecessor got, and both can run at once. |
| **Mark the copies that follow a skipped version** | Chosen. The fact is stored atomically with the copy that would hide it, and costs no request. |

A marked current version forces a comparison. The mark disappears with the next copy that follows no gap.

`TestSkippedVersionIsReportedAfterRestartOfItsTask` failed twice in two runs before the fix. It uses a rejected version; an unreadable one takes the same branch.
