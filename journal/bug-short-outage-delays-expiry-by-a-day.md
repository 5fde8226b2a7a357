# A short outage of control delayed lifecycle expiry by a day

## Found

By a model that reviewed the journal.

## Symptom

After an outage of three minutes, objects and uploads that were written before it expired a day late. Nothing expired early.

## Cause

An outage does not count toward an age, so at midnight that age was three minutes short. A range had one pass per day of the cluster time, at midnight.

## Fix

The planner asks the evaluator for each rule's *lag*, the outages that do not count toward it, and a pass is due at midnight plus that lag.
[An earlier entry](bug-lifecycle-test-counted-steps.md) had rejected a further pass at each change of a cutoff, because it would double the scans. The daily pass now moves instead,
and all lags within one whole hour share a pass at the longest of them.

A pass that runs before the clock history has the new time also no longer counts as that of its day, because the day now comes from the same history as the cutoff.

## Cost

Outages can delay another rule's pass by under an hour. A range whose rules have lags in different hours, as after a long outage that only the longer rule spans, has a daily pass for each.
The upgrade repeats the pass of its day.

## Test

`TestShortOutageDelaysExpiryByLessThanAnHour` and `TestEachRuleIsDelayedByItsOwnOutagesWithFewPasses`.
On nine processes that were paused for 135 s, an object had not expired ten minutes after its deadline, and with the fix it had (one run each, with simulated days).
