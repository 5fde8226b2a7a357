# A purge with a stale map did not wait for the log

## Found

By a model that read the erasure for release 0.4.0. It was not shown on real processes.

## Symptom and cause

After a request for erasure, a store is purged only once the log has the earlier changes, because a snapshot could otherwise bring them back. The store read the request from its cached map.
A periodic purge on a node that had yet to hear of the request skipped that wait, and its time then satisfied the request.

## Fix

The purge takes its time first, and then reads the map from control.

## Test

`TestPurgeWithAStaleMapWaitsForTheLog`.

## Cost

One read of control for each attempt, and no purge while control is unavailable.
