# A restore hid a client's upload, or undid its deletion

## Found

By a model that tested the connectors. A client uploaded the bytes of a key's oldest version, and the restore appended the later versions and the delete marker. A PUT and a DELETE during the run were superseded too. Both runs exited with 0. A model that followed the manual also saw a backed-up version called "not from the backup".

## Cause

The restore recognized its own versions by their ETags, listed the destination once at its start, and relied on `If-None-Match`, which also holds above a delete marker.

## Options

| Option | Verdict |
| --- | --- |
| Compare the metadata too | A client that uploads the same photo again has the same metadata. |
| Mark versions with user metadata | It changes what clients read, and a client's copy of such a version would carry the mark. It is the fallback. |
| A condition on the version ID in the index | It would close the last window, but changes the state machine, and works at no other service. Not built. |
| **A stored header, and a check after each write** | Built. |

## Fix

A restored version names its origin in a header that the gateway stores beside the user metadata, and that CopyObject drops. Other destinations get user metadata instead. A source version itself is recognized by its ID.
Each key is listed just before its first write, and again after each write. A version that is not directly above its predecessor is deleted again, and the key is reported.

The first form broke overlapping runs, which a model that tested it showed for 37 of 40 keys. A run that found another one ahead still wrote its own next step, and withdrew a version that the other had built on.
A run now continues after the destination's last step. It withdraws only a duplicate or a version above a client's write, and ignores the duplicates that another run has yet to withdraw.

Two cases remained, because S3 keeps no trace of them or has no condition for them. A version or a marker of the restore that a client deletes by its ID between two runs was restored again, until [a local journal](bug-remaining-faults-of-the-backup.md) recorded it. A process that is killed between a write and its check cannot withdraw that write; the next run reports the key.

## Test

`TestRestorationLeavesWritesOfClients` and `TestRestorationIntoSourceKnowsOriginals` failed before the fix, and `TestOverlappingRestorationsWriteEachVersionOnce` with its first form.

## Cost

A key with one version takes six requests in place of four. The destination's key must read versions, and delete one in the rare withdrawal. A bucket that release 0.5.0 began to restore counts as written by clients.
