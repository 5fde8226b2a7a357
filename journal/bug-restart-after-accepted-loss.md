# A restart soon after an accepted loss stopped the cluster

## Found

By a model that tested the fixes of `recover` and `attest` on real processes.

## Symptom

All nodes restarted just after `attest --accept-data-loss` had finished. Their stores detected the accepted rollback again, and no GET succeeded.

## Cause

A store writes its counter to one data drive at a time, so the other drives still had counters of the abandoned history. The store had no durable record that their loss was accepted.

## Fix

When a store forgets a rollback, it stores the IDs of the runs whose counters it lacks, and ignores counters of those runs from then on. Any later run has another ID, so a later rollback is still detected. A run that only an absent witness remembers is not recorded.

## Test

`TestClusterServesAfterARestartThatFollowsAnAcceptedLoss`.

## Cost

`EvidenceState` has `abandoned_run_ids`, which is written only from cluster version 5.
