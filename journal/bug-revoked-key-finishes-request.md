# A revoked key could finish a request that it had begun

## Found

A model that tested access keys.

## Symptom

A DeleteObjects request sent white space while its key was revoked. 20 s later it named an object that was written after the
revocation, and deleted it.

## Cause

A request was authorized only before its body.

## Fix

At the end of every body and copy, the gateway looks the key up in its current map, and applies a revocation or new scopes.
The first version checked only the right to write again. It now repeats the checks of the right to read: for the source of a copy, and for a condition that reveals the object.

## Test

`TestKeyChangeAppliesToARequestInProgress`, `TestLossOfTheRightToReadAppliesToARequestInProgress`.

## Cost

An upload that is in progress while its key is revoked gets 403. A download in progress continues.
