# One paused node blocked the changes of `tristore admin`

## Found

By a model that tested the operator's tools.

## Symptom

While the first node of the cluster file was paused, `settings`, `keys create`, `safe-to-stop` and `remove` timed out.

## Cause

A paused node accepts connections, and the client repeats a change on another node only if its connection was refused.

## Fix

The client first probes `/healthz` for up to 3 s, except on the last listener. Repeating the change was rejected, because the first node may still execute it.

## Test

`TestChangeSucceedsWhileTheFirstAdminListenerIsPaused`.

## Cost

One more request for each call.
