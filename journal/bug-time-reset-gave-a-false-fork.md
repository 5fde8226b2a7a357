# A reset of the cluster time gave a false fork

## Found

By the model that wrote the [chained log](chained-log.md), from its rules. The model of the chains, extended by a reset, shows it at its first seed.

## Symptom

One leader is elected while the cluster time is ahead, and another after `time reset`. Once the clock has passed the undone time, `recover` lists two histories. The one that it offers as `latest` lacks every write of the second leader.

## Cause

A leader that confirms a state after the end of everything that follows it is the sign of a rollback. The same comparison of times decides whether a gap can be crossed. The log did not show that a reset lay between two times.

## Fix

Change sets and manifests have the time epoch of their writer's map, and a time of an earlier epoch never counts as later.
That alone failed at seed 52, where a leader logs changes from before the reset after it. The reader now also ignores a time that is over a minute after the write of its change set.

## Test

`TestResetOfTheClusterTimeCausesNoFork`, which passes with 1,250 logs. It was not run on real processes.

## Cost

A field in the log, from cluster version 7. If copies of control from before a reset are restored and serve no write, that rollback is not listed, and the recovery keeps every write.
