# Short jumps of the clocks of successive control leaders add up

**This bug is open.**

## Found

By a model that reviewed the journal. No fix was attempted.

## Symptom

The monotonic clocks of three successive leaders of control each jump by 1.5 s. The measured time is then 4.5 s ahead, and the margin of a retention is 2 s.

## Cause

A jump of under 2 s is not detected, and the boot clocks of the nodes correct it only while that leader continues. Its successor starts from the recorded time, and never lowers it.

## Test

`TestShortJumpsOfSuccessiveLeadersStayWithinTheRetentionMargin` is expected to fail. It uses the model of the time source, and deletes no object.
