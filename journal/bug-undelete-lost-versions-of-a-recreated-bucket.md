# `undelete` left out the versions of a bucket that was created again

## Problem

No access key may destroy the objects of a versioned bucket beyond `undelete`. Its test had five fixed sequences on one key with one version.
A test with random edits of 40 keys, between suspensions and deletions of the bucket, found missing versions in its first run.
On nine processes, a key had three versions, which were deleted with their bucket:

| Then | `undelete --overwrite` restored | Exit status |
| --- | --- | --- |
| The bucket is created again. | 3 of 3 | 0 |
| The same, and one PUT of the key | 1 of 3. One was `skipped`, with the advice to add `--overwrite`, and one was not mentioned. | 0 |
| An administrator's key gives the name to another owner, who uploads one object with a compliance retention. | 0 of 3 | 0 |

## Causes

- A version returns at its version number. Every object of an unversioned bucket has number zero, so the old null version counted as present, and the others would have been above a newer current object.
- The command restored only into the bucket that has the name now, and never across owners. Nobody can delete the third bucket before the quarantine ends.

## Options

| Option | Verdict |
| --- | --- |
| Insert the version at another free number | Rejected on paper. No number is below zero. |
| Copy it as a new version | Rejected on paper. It changes the order of versions and the current object, and does not help in the third case. |
| Delete the later objects first | Rejected on paper. They can be locked. |
| `--to BUCKET`, an empty bucket of the former owner | Chosen. With `--overwrite`, the oldest source bucket is restored first, so its versions find their positions free. It needs no new message or format. |

With `--overwrite`, a version from before `--time` that does not return is now an error, which names `--to`. A null version counts as present only if it has the same internal ID.

## A second cause, which 40 keys did not show

With 400 keys, some versions were still missing without an error. A deleted object row counted as written after `--time` whenever that row had held another version at `--time`.
That is also true of an older version that a deletion has made current. Such a null version was skipped silently if the key had a later deleted one, even in a bucket
that was never deleted, and the others were printed as `written after --time`. On processes, deleting two versions newest first lost the older one with exit status 0, and oldest first did not. The version numbers now decide.

## Checks

The random test requires each earlier version or that error, and each version without an error after `--to`. It also passed once with 400 keys in each of its five cases.
On processes, `--to` restored 3 of 3 in both failing cases.
