# A late request reverts the tags of a replicated version

**This bug is open.** No version is lost, and a verification corrects the tags.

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
| Verify a key again some minutes after a write with an unknown outcome | Not built. It shortens the error, but a restart forgets the keys unless the task stores them, and an overload of the target makes that list long. |
| Store a counter of the changes of tags with each copy | Not built. It changes the format of the copies, and decides only between two copies, so the first case remains. |

## Test

`TestLateRequestRevertsNoTags` is marked as an expected failure. `TestVerificationCorrectsTagsThatALateRequestHasReverted` checks the remedy. Both use the first case.
