# A completed erasure becomes incomplete again

## Found

By a model that tested the operator's tools.

## Symptom

After a restart of all nodes, `erase status` lists placement groups of a completed erasure as "not examined yet".

## Cause

The status derives from what the running nodes have examined. The completion is not stored.

## Fix

`erase status` stores the completion in the header before it reports it. A new request or a metadata recovery clears it.

A model that tested this fix found that the stored result also hid a removed node that was activated again. An activation now clears it,
and a node's sweep counts only if it followed the last change of its drives (`TestSweepFromBeforeTheChangeOfADriveProvesNoErasure`).

## Test

`TestActivationOfARemovedNodeReopensACompletedErasure` covers the activation.

`TestCompletedErasureStaysCompleteAfterARestart`

## Cost

One map change per erasure. It needs cluster version 5.
