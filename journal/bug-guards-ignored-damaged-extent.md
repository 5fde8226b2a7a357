# The guards ignored an extent with many damaged slots

## Found

By a model that tested drive faults on real processes.

## Symptom

With one flipped bit in seven shard files of a readable extent, `safe-to-stop` and `remove` approved a site whose loss made an object unreadable. With six flipped bits they refused.

## Cause

One bad block marks its slot as missing for the whole extent. The guards took a marked slot for an empty one, concluded that the extent was lost already, and skipped it.

## Fix

A marked slot counts as absent in the margin, and as a possible holder everywhere else. Only the removal of its drives now takes an extent out of the guards. Skipping extents that repair has marked unrecoverable was rejected, because their other stripes are readable.

`isSlotIrreplaceable` has the same assumption and is unchanged. A replaced drive stays a former drive, which readers and repair use, so that costs no shard; keeping the slot would stop the rebuild of the group's other extents.

## Test

The cases with damaged blocks in `TestCheckStop` and `TestDataLossRisks`.

## Cost

While an extent is undecodable, `safe-to-stop` refuses every target until its objects are deleted or replaced and the extent is collected.
