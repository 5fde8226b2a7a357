# `undelete` restored the overwriting bytes and reported success

## Found

By a model that used the command as an operator would.

## Symptom

A key was overwritten and then deleted. `undelete --time` with a time before both restored the overwriting object, and exited with 0.

## Cause

`--time` selected only the deletions, and each key got the row that its last deletion had removed.

## Fix

The replay of the log notes each row's value before its first change at or after `--time`. If that object has another version ID than the deleted one, it is restored instead.
Its records exist, because they were referenced at `--time`, which is within the quarantine.

| Option | Result |
| --- | --- |
| Keep the last object, and name the key | After a faulty job or ransomware, no command could return the right bytes. |
| Restore the object of `--time` silently | The manual advises a generous time, so a right overwrite just before a wrong deletion would be undone unnoticed. |
| Restore neither without a flag | The keys stay missing during the incident, although the user has named a time. |
| Restore the object of `--time`, name the key, exit with 2, and offer `--latest` | Chosen. |

A key that had no object at `--time` gets its last one, and its line says so. Permanently deleted versions still return by their IDs, each to its position.

That first fix left three cases. Each has a test that failed, and the first two also failed on real processes:

| Case | Result | Fix |
| --- | --- | --- |
| Versioning was enabled after the deletion. | The overwriting object returned as the null version, with exit status 0. | The null version that it had replaced takes its position. |
| The key was written and deleted again in a bucket that was created again. | The newest bucket won, and no flag returned the object of `--time`. | The bucket of that time is read twice, and its objects of that time have priority. Versions still return to their positions. |
| The key was overwritten in a gap of the log before `--time`, and only deleted after it. | The outdated value of the checkpoint returned as the object of `--time`. The rule of 0.4.0 gave the right one. | An object that was written before `--time` has no original. If one was written after it, earlier gaps are reported too. |

## Test

Those in `test/correctness/undelete/undelete_overwrite_test.go`, and `TestUndeleteNamesTheKeysThatWereWrittenAfterItsTime`.

## Cost

One copy of each changed row during the replay, and a second row in the scratch database for each deletion.
