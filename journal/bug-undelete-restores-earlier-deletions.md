# `undelete` restored objects that were deleted before `--time`

## Found

By a model that tested the operator's tools.

## Symptom

After a rolling restart, `undelete` restored objects that had been deleted while a site was down, before `--time`. Each showed the time of the site's return.

## Cause

A change had the time at which the writing replica applied it. A voter that caught up from the Raft log and then led had missed the message that those changes
were archived, and logged them again with late times.

## Fix

From cluster version 5, a Raft entry carries the leader's cluster time, and each change has that of its entry. One time per batch would not suffice: a replica that
catches up applies the entries of the whole outage in one batch. At any version, a new leader first asks the other voters what the log already has.

The first version used the time of the proposal. Three tests that noted the time and deleted at once then missed that deletion, presumably through the error of the
cluster time. The leader now adds half a round trip, which is when the entry reaches a quorum.

## Test

`TestChangesKeepTheirTimeOnAReplicaThatAppliesThemLate`, at both versions. At version 5 the log is stalled, so the late replica is the only writer.

## Cost

8 bytes per entry, and one round of calls after a change of the leader. Below version 5, a change that is first archived by a late replica still has a late time.
