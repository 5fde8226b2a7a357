# A new administrator's key got 401

## Found

By a model that tested access rights.

## Symptom

For up to a heartbeat, most nodes refused a key that had just been created.

## Cause

The admin listener used only the cached map.

## Fix

It refreshes the map before it refuses an unknown key, as the S3 API does.

## Test

`TestNewKeyWorksOnEveryNodeImmediately`

## Cost

An unknown key costs one read of control, which concurrent requests share. Without control, its refusal takes 2 s.
