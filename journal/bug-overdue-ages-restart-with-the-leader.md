# The ages of overdue work started over with each control leader

## Found
By the model that built the [check](overdue-work.md).

## Symptom
A cluster whose leader changed within a week never reported a late repair or rewrite.

## Cause
Only the leader scanned the extent table, and it kept the ages in the memory of its term.

## Fix
Every replica of control scans its own copy while it reaches the leader, so a new leader has the ages. A leader that has itself restarted needed [another fix](bug-overdue-ages-restart-with-the-node.md).

## Test
`TestAgeOfOverdueWorkContinuesUnderANewControlLeader`.

## Cost
Eight more nodes read up to 50,000 rows every 5 s. By the earlier measurement of that scan, it takes 0.5% of a core.
