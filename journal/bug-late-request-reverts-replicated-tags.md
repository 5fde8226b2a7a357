# A late request reverts the tags of a replicated version

## Found

A proxy answered a fifth of the writes to the target with 504, and forwarded them 2 to 20 s later. After a restoration, 1 of 1,688 versions had outdated tags, although its key was not listed as failed.

## Cause

S3 can make a write depend only on the current ETag, and a change of tags on nothing. There are two cases:

- A late PutObjectTagging overwrites the tags of a later one.
- A late copy has the tags of the time at which it was sent. Its `If-Match` holds again once a later version has the predecessor's ETag, as after an `undelete`. It then becomes a second copy, and a restoration takes the newest. The history had this case.

On real processes, each case failed in two of two runs, and passed when the proxy dropped the request. `admin replication verify` corrected all four.

## Options

| Option | Verdict |
| --- | --- |
| Restore the oldest copy of a version | Rejected. A later copy also replaces a damaged one, and it receives the later changes of tags. |
| Verify a key again after a request with an unknown outcome | Built in 0.5.0, and it also corrects a late delete marker. The checks follow after 15 s, 1, 4 and 16 minutes, each in the next round of retries; a signature is valid for 15 minutes. A 503 counts as a refusal, so an overload adds no key. The list has at most 20,000 keys and is not stored, so a restart or the end of a scan forgets it. |
| Store a counter of the changes of tags with each copy | Not built. It changes the format of the copies, and decides only between two copies, so the first case remains. |
| Store tags and delete markers as objects of their own | Not built. Every deletion would add an object, and other tools would see neither. |
| A tag on the copy that permits a delete marker | Not built. A version can have ten tags of its own, and the tag can be late too. |
| **Make the late request harmless** | Built in 0.6.0. |

## Fix

An origin has a revision. Of the copies of one version, the first with the highest revision counts, so a late duplicate loses. After a change of tags with an unknown outcome, a copy with the next revision supersedes the one that the request names.

A delete marker can carry nothing. After a request for one has had an unknown outcome, the task writes a record beside the key. From then on, a marker counts in a restore only with a second record that names the copy below it. A key without such a request has no record.
Seed 6149 of the property test found that the target can expire that copy and keep a late duplicate of an older version, which a restore then made current. The record now has the copy's position too, and covers older copies without a revision once its own is gone (`TestExpiryOfCopyBelowDoubtfulMarkerRevivesNoLateCopy`).

The rechecks remain for the target's own current version. A task that crashes before it learns of the timeout makes no new copy; its successor rechecks the keys whose changes of tags it repeats.

## Test

`TestLateRequestRevertsNoTags` and `TestLateDeleteMarkerHidesNoNewVersionWithSameETag` were expected failures, and pass. The property test delays 15% of all writes.

## Cost

One more copy of the version, or up to two empty objects, after such a request.
