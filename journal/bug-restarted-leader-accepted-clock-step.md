# A restarted control leader accepted the steps of wall clocks

## Found

By a model that reviewed the [fix for clock steps](bug-clock-steps-expired-objects.md) on real processes.

## Symptom

The wall clocks of two running sites were 40 days ahead. A node of the third site restarted and became the control leader, and the
cluster time moved by 40 days.

## Cause

The leader discounted steps only if the vote differed from its current time. A leader that has just started has none.

## Fix

Such a leader lets the clocks vote without their steps too.

## Test

`TestRestartedLeaderIgnoresStepsOfRunningNodes`.

## Cost

With one site down, one restarted and the clocks of both remaining sites stepped, such a leader has no cluster time until the clocks
step back, the third site returns, or the other site restarts.
