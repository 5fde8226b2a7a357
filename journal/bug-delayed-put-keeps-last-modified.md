# A delayed PUT kept the Last-Modified of the object that it replaced

## Found

A model that tested S3 clients.

## Symptom

A PUT whose gateway was cut off committed 3 s after another PUT of its key, and had the same `Last-Modified`. Caches got 304, and
`If-Range` joined two objects.

## Cause

The gateway reads the time before a commit that can take 10 s, and the range raised it only to its time floor.

## Fix

Before it proposes a write from an earlier second, the leader replaces the time by its own cluster time. Commands and replicas are
unchanged. Two alternatives were rejected on paper: a new time in each attempt misses a request that waits in a socket, and
raising late writes above the floor lets the floor run ahead under load.

Two cases stay open. A write that stalls after its proposal keeps that time, while reads still return the old object; a model that
tested this fix showed it with frozen drives. Reads would have to wait for entries that no quorum has synced. A leader without the
cluster time cannot date a write, and a refusal would stop writes while control is down. Neither change was attempted.

## Test

`TestDelayedPutChangesLastModified`. `TestPutThatStallsAfterItsProposalChangesLastModified` and
`TestDelayedPutChangesLastModifiedAtALeaderWithoutClusterTime` are expected to fail.

## Cost

The leader decodes and encodes the row of each write that crosses a second on its way. A leader that has not yet received the
cluster time keeps the gateway's.
