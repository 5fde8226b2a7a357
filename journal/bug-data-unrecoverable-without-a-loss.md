# Health reported `DATA_UNRECOVERABLE` although no object was lost

## Found

The simulation, in 13 of 2,162 schedules ([sealing.md](sealing.md#the-case-that-remains)).

## Symptom

After the loss of a site and a drive, a seal kept a stripe that had never been acknowledged. Health then told the
operator to upload the lost objects again, and there were none.

## Cause

The finding followed from the mark that repair sets on an extent. Only the index knows whether an object refers to the
stripe.

## Fix

Repair also marks the extent as unassessed, for which health reports `STRIPES_UNDECODABLE`. The collector's search of
the index then either quarantines the extent, which clears the finding, or finds a reference to a record that it cannot
move. Only that gives `DATA_UNRECOVERABLE`. The distinction starts at cluster version 5, because an earlier collector
does not record the result.

`STRIPES_UNDECODABLE` is critical too. As a warning, it would understate a real loss for as long as the search takes or
is blocked.

## Test

`TestDataIsUnrecoverableOnlyIfTheIndexRefersToIt` fails without the fix.

## Cost

A real loss has the new finding until the search ends. An unacknowledged stripe still makes health critical for that
time.
