# Small corrections of the clocks refused new URLs

## Found

By a model that tested the [fix for revived URLs](bug-restart-stepped-the-time-back.md).

## Symptom

After two corrections by 31 s, a new URL or form for 120 s got 403 for a minute, although the cluster time had only slowed down.

## Cause

The clock history records a step once corrections add up to a minute, and gateways took every such entry for a decrease of the time.

## Fix

The leader marks a step as gradual if it follows it by slowing down, and gateways refuse nothing for such a step.

## Test

`TestNewURLWorksAfterSmallCorrectionsThatAddUpToAStep`.

## Cost

One field in the clock history. A step that a leader records before it has the cluster time is never gradual.
