# `undelete` restored later versions or metadata than those of `--time`

## Found

By a model that tested the operator's tools, in three scripts on real processes. A random comparison with a model of the bucket was written for the fix.

## Symptom

Each of these restored something that was written after `--time`, and exited with 0:

| History after `--time` | Cause |
| --- | --- |
| An overwrite and a delete marker, restored with `--to`; or an overwrite and the deletion of all versions | The object of `--time` was copied only if the newest deleted version was not current after its own restoration. |
| A copy onto itself, and a deletion | The copy keeps the internal version ID, which alone told two objects apart. |
| New tags, and a deletion | They change neither that ID nor the time, so the row's earlier value was never read. |
| A deletion, and then the deletion of a newer noncurrent version | Only the newest deleted row was asked whether the key had lost its object. |
| A bucket that was created again, restored into a versioned one | Each bucket had its own pass, and only an unversioned destination ordered the passes by `--time`. |

## Fix

The rule was spread over the passes, the rows and their restoration. It is now one plan for each key (`deleted_key.go`), from the rows of all buckets of the name, which one read of the log sorts together:
the versions that return, and the object that must be current. That is the object of `--time` with its tags. The exception is a key of the destination that never lost its object, because only later versions were deleted from above it.
Those return above it with `--overwrite`, as before.

| Option for a later version that would become current | Verdict |
| --- | --- |
| Restore the versions, and then copy the object of `--time` over them | Rejected on paper. Clients read the later bytes meanwhile, and after an interruption a repeated command finds an existing key and skips it. |
| Copy the object first, with a PUT | Rejected on paper. In another bucket the PUT gets that range's next version number, which can be below those of the restored versions. |
| Insert the copy first, as a version with the number after the highest deleted one | Chosen. It needs no new message. |

The first runs of the model, 32 seeds of 32 keys, found two more faults. A dry run listed a `null` marker that could not return.
And `--latest --overwrite` failed with `a later object of the key has its position` for an object that was deleted before versioning was enabled, and so was no version.
Two other differences were the model's: with `--to`, a version that the removal of a marker has promoted is copied too, and of the objects from before versioning the last deleted one counts as the last object, even if it was noncurrent.

## Test

`TestUndeleteMatchesTheModel`, `TestUndeleteNeverMakesALaterVersionCurrent`, `TestUndeleteRestoresTheMetadataAndTheTagsOfItsTime`.
`TestUndeleteRestoresANullVersionThatADeletionMadeCurrent` expected the later object to be current, and now expects a copy of the earlier one above it.

## Cost

Not measured. A deleted object whose tags or metadata were ever changed now counts as rewritten, so the log is read a second time, and so is its chunk of the checkpoint.
A key that was overwritten takes one more call to a gateway for each version until the key has one above the rest. Several buckets of one name share one read of the log.
