# A late request reverts the tags of a replicated version

**This bug is open.** No version is lost. A recheck normally corrects the tags within minutes, and a verification always does.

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
| **Verify a key again after a request with an unknown outcome** | Built, and it also corrects a late delete marker. The checks follow after 15 s, 1, 4 and 16 minutes, each in the next round of retries; a signature is valid for 15 minutes. A 503 counts as a refusal, so an overload adds no key. The list has at most 20,000 keys and is not stored, so a restart or the end of a scan forgets it. |
| Store a counter of the changes of tags with each copy | Not built. It changes the format of the copies, and decides only between two copies, so the first case remains. |

## Test

`TestLateRequestRevertsNoTags` is marked as an expected failure. `TestVerificationCorrectsTagsThatALateRequestHasReverted` checks the remedy. Both use the first case. `TestRecheckCorrectsTagsThatALateRequestHasReverted` and `TestRecheckCorrectsALateDeleteMarker` check the first recheck; no test waits for the later ones.
