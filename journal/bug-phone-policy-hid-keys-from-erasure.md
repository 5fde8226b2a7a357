# The manual's policy for phones let a user write keys that the erasure missed

## Found

A model that followed the manual on real processes.

## Symptom

The user `ann` could write `27/1/10/xx/ann/p.heic`, which the runbook did not find. A phone could not resume an upload, because ListParts was refused.

## Cause

`?` matches a slash, as on Amazon S3. The policy lacked two actions.

## Fix

The policy denies a slash at each of the eight positions, and allows the listing of the user's uploads and parts.

Running both as typed, with the AWS CLI and five keys that the new policy still allows, showed three more faults, and the runbook erased nothing:

| Key | Result | Change |
| --- | --- | --- |
| A year that starts with a space or a dash, or a day with a line feed | The shell or the CLI misread the prefix. | Prefixes stay JSON strings. |
| A control character in the name | DeleteObjects refused the whole batch. | `delete_versions` deletes such keys singly. |
| An upload of such a key | The CLI could not parse any listing of the bucket's uploads. | The listing is URL-encoded. |

Afterwards the same run left only the object and the upload of another user.

## Test

`TestPhonePolicyOfTheManualConfinesAUser` reads the policy from the manual, and fails with the former one. No test runs the runbook.

## Cost

None.
