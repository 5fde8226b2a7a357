# Checks passed for objects whose master key a recovery had given up

## Found
By a model that tested the operator's tools.

## Symptom
After a recovery with `--discard-access-keys` and a file from before a rotation, a GET failed for good, while `master-key verify`, `verify`, `audit` and `damaged` succeeded.
By reading, a gateway that still held the lost key hid `MASTER_KEY_LOST`, and the remedy of `ENCRYPTION_INACTIVE` then overwrote that last copy.

## Cause
Only one finding read the mark of a lost key. The other checks examine the active key, or the ciphertext.

## Fix
The status lists the lost keys, each with a node that still holds it. `master-key verify` fails for a file that lacks one, and `verify` reports an object under one as unreadable.
While no key is active, the finding names the node with a copy, and `master-key create` refuses to replace that copy.

`damaged` scans the envelopes of all versions, parts and uploads while a key is lost, and lists those that need it. If it finds none, it records that in the header of control, which ends the finding
and the objection of `master-key verify`. `audit` makes the same scan, lists the same objects, and fails. A recovery clears the record. Reading each row by itself would have needed no new field in the index's protocol, but one request per version.

## Test
`TestMasterKeyCommandsRefuseAFileThatLacksAPendingOrLostKey`, `TestGatewayEncryptsNothingUnderALostMasterKey`, `TestLostMasterKeyIsReportedUntilItsObjectsAreReplaced`.

## Cost and limits
The scan and the record need cluster version 7. Before it, `damaged` says that its list is incomplete.
At first, `undelete` could restore such an object after the finding had ended, as another model showed, and health stayed `ok`. It now fails for an object under a lost key that the gateway cannot open; its dry run does not check that.
