# Groups kept two slots in one rack after a rack had returned

## Found

A model that tested the storage tier, on real processes.

## Symptom

With four equal racks per site, one rack of each site was rebuilt elsewhere and returned. With health `ok`, 15 to 20 of
about 22 groups then kept two slots in one rack. An outage of one rack per site, which the code tolerates, failed 6 to
14 of 144 GETs.

## Cause

The limits per machine and rack follow the eligible drives, so a rebuild rightly exceeds the usual ones. The rebalancer
planned moves by load alone: it never worsened the spread, and never sought a better one. Drains and growth had the same
effect.

## Fix

`planSpreadMoves` precedes the moves by load, and moves each slot that exceeds a limit to a drive with a lower penalty.
No move raises a penalty, so the two kinds cannot alternate.

It skips a rack with an absent drive that still has slots, because a restart lowers that rack's limit only briefly. It
also skips a destination that is more than 5% above the mean load: a fourth machine with one drive would otherwise
receive a slot of every group, and limit the capacity of its site.

## Test

`TestSpreadIsRestoredAfterARackReturns` fails without the fix. `TestSpreadMovesDoNotOverfillASmallMachine` and
`TestAbsentMachineCausesNoSpreadMoves` cover the two exceptions.

## Cost

A cluster with such groups copies one slot for each excess, once. No finding reports the spread while those moves wait.
