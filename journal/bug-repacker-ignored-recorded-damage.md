# The repacker relocated records into an output with recorded damage

## Found

By a model that tested the storage tier, in the code.

## Symptom

Two slots of a verified output were marked as missing, and the check before each batch of relocations still passed. Objects would have moved from intact inputs to an extent below the durability rule.

## Cause

After the verification, the check used only the map.

## Fix

It also reads the output's row, and counts no missing slot. Without an answer of control, the remaining records stay in their inputs.

## Test

`TestPackerCountsDamageThatIsRecordedAfterVerification`. It was not shown on real processes, which cannot be paused at that step.

## Cost

One call to control every 2 s while a node relocates. An outage of control abandons the rest of an output.
