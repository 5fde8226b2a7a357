# Checkpoints of hundreds of ranges make a very short erasure period overdue

## Found

By the simulation, in seeds 95, 327, 507, 1655 and 1907. The [unreleased tree](unapplied-work.md) had met it too.

## Symptom

With over 100 ranges, 70 ms between sites and an `erasure_period` of 30 s, the shortest that was accepted, recovery extents outlive that period.
Health reports `ERASURE_OVERDUE` for as long as the setting lasts. No object is lost, and no erasure is wrongly reported as complete.

## Cause

A store appends the rows and the manifest of each checkpoint as separate stripes, one round trip at a time.
An extent expires only when every range has a newer checkpoint.

## Fix

A period below one minute is refused. With 201 ranges on one store, the oldest recovery extent is then 56 s old. A store that leads more needs a longer period, and health reports that.
A cluster keeps a shorter period that 0.3.0 has stored, but refuses other changes of its settings until it is raised.

The checkpoints are no faster. With 256 instead of 16 concurrent checkpoints, the oldest extent was 52 s old instead of 50 s, because their appends stay serial.
The unreleased tree reached 26 s with checkpoints that share stripes, which changes the format, and with shorter allowances in the schedule. That was not ported.

## Test

`TestRecoveryExtentsOfHundredsOfRangesExpireWithinShortErasurePeriod` uses the shortest accepted period. The simulation stores 30 s during its faults, so that erasures overlap them, and one minute afterwards. `TestShortestAcceptedErasurePeriodIsMet` covers the refusal.

## Cost

A node does not start with a cluster file that has a period of 30 to 59 s. The default is 30 days.
