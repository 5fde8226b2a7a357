# An accepted loss of data listed no lost uploads

## Found

By a model that checked release 0.4.0. A model that tested the operator's tools showed it on real processes.

## Symptom

`attest --accept-data-loss` discarded 20 acknowledged PUTs, and printed neither a recovery point nor a list of uploads, although the runbook continues with both.

## Cause

The command ignores the log, from which a recovery point comes, and skips both lists without one.

## Fix

The point is the start of the last checkpoint whose position the copies have reached. It can be a checkpoint period too early, which only adds overwritten and deleted uploads to the list.
If the copies precede every retained checkpoint, their age is unknown: the point is then in 1970, and every extent is scanned, after the cluster serves again.
The time of a range's last write would be exact for a busy range, but is arbitrarily old for an idle one, and the earliest of all ranges counts.

## Test

`TestAcceptedLossListsTheUploadsAfterTheCopies`.

## Cost

The scan of the extents since that point. It was not measured.
