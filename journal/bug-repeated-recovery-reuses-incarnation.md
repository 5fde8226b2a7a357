# A repeated recovery of control reused its incarnation

## Found

By a model that tested the operator's tools.

## Symptom

The node that had restored control crashed before it sent a snapshot, and `recover` was repeated without it. After its return it never voted again, and no spare replaced it.

## Cause

The incarnation was recorded only in the restored store. The second group had the same generation and other replica IDs, so the first replica was neither superseded nor addressed.

## Fix

The command first records the incarnation on all running voters, of which there are at least six, and the next attempt chooses a higher one.
Deriving it from the restoring node was rejected: a later attempt could then have the lower number.

## Test

`TestRepeatedRecoveryOfControlUsesANewIncarnation`.

## Cost

One file in the index directory. It is written only at cluster version 5.
