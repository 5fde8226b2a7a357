# Checks passed for objects whose master key a recovery had given up

**This bug is partly open.** `damaged` and `audit` do not list such objects, and `MASTER_KEY_LOST` stays after they have been uploaded again.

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

## Test
`TestMasterKeyCommandsRefuseAFileThatLacksAPendingOrLostKey`, `TestGatewayEncryptsNothingUnderALostMasterKey`.

## What remains
Listing the objects, and ending the finding, both need a scan of every row's envelope. The audit's scan returns only locators, so that changes its protocol. It has not been attempted.
