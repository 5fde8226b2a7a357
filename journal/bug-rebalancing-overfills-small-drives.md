# Rebalancing fills very small drives almost completely

**This bug is open.**

## Found

By a model that checked [an earlier fix](bug-rebalancing-filled-a-site.md) on real processes. No further fix was attempted.

## Symptom

Without a limit on the rate of repair, rebalancing took drives of 32 MiB to between 94 and 98%, and raised `DRIVE_FULL` in one run of four. No PUT was refused.

## Cause

Probably a slot is copied between two heartbeats, so that control plans the next move with the former usage. That is unconfirmed. On real drives, the reserve covers such an error.

## Test

There is none, because the cause is unconfirmed.
