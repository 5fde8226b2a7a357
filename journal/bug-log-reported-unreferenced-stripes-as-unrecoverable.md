# The log reported unrecoverable records although no object was lost

## Found

By the simulation, in 3 of 96 schedules. It let them pass.

## Symptom

After the loss of a site and a drive, a node logged `record is unrecoverable` or `stripes are unrecoverable`, and every key read back.

## Cause

A seal keeps a stripe in flight if the drives cannot show that it was unacknowledged ([sealing.md](sealing.md#the-case-that-remains)).
A recovery of control can also restore the row of a quarantined extent that was deleted in its last seconds (seed 900005).
Health already waited for the collector's search of the index before it reported a loss. The scrubber's log did not.

## Fix

The scrubber logs such a stripe as undecodable. The collector logs `objects are unrecoverable` if its search finds a reference.

## Test

`TestDataIsUnrecoverableOnlyIfTheIndexRefersToIt` checks the log too. The simulation fails on that record and on `DATA_UNRECOVERABLE`,
and searches the index itself for every undecodable stripe.

## Cost

An alert on the former messages must be changed.
