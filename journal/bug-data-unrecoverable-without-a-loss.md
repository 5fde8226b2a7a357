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

## A second path

A [check of release 0.4.0](checks-0.4.0.md) saw the finding once while drives were only absent, and kept no rows. A later reading of every place that sets the mark found one that lacked this fix.
The collector marks a quarantined extent that it cannot read and that has too many missing slots, as it does when absent drives were replaced. If a recovery then ended the quarantine, health reported lost objects before any search.
That mark now leaves the extent unassessed too, which `TestQuarantinedExtentWithAbsentDrivesIsNotAssessedAsLost` requires. Whether it was the path of that run is unknown.
