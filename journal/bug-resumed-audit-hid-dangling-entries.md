# A resumed audit hid dangling entries

## Found

By reading the reuse of clean results, and shown in virtual time. No release has it.

## Symptom

After an interrupted `admin audit`, the periodic audit found a dangling entry. `admin damaged` then listed no object, and cleared `DANGLING_ENTRIES`
until the next periodic audit, a month later. An audit that was not interrupted did the same to an entry that was found during its hours.
The collector reads no result of an audit, so no data was at risk.

## Cause

Both commands continue an interrupted audit for a day, and its end replaced all entries of the header, also those that were newer than its results.

## Fix

The audit's ID includes the header's dangling entries, so a change of them discards the stored results. A clean audit removes only the entries that it started with.
Clearing the request in the header was rejected: an index node may not change that field, and a running audit would not notice.

## Test

`TestOlderCleanResultHidesNoDanglingEntry`

## Cost

An interrupted audit starts again if the entries have changed. Damage that no audit has seen can still be a day newer than a reused result.
