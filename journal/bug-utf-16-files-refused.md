# UTF-16 files and a cursor file with a byte order mark were refused

## Found
By a model that tested the operator's tools.

## Symptom
The errors did not name the cause.

## Cause
The readers removed at most a UTF-8 byte order mark, and that of the cursor file did not.

## Fix
One call of `unicode.BOMOverride` decodes the cluster file, the key files, certificates, policies, targets and cursor files, so they give the same result as clean ones.

## Test
`TestEquivalentSpellingsGiveTheSameCluster`, `TestRootKeyFileMayBeUTF16` and `TestCursorFileMayHaveAByteOrderMark`.

## Cost
`golang.org/x/text` is now a direct dependency.
