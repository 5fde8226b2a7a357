# `damaged` omitted an extent that had lost every shard

## Found

By a model that tested drive faults on real processes.

## Symptom

With all 12 shard files deleted, the command reported no unreadable object. With 11 it was right.

## Cause

An empty set of stored slots was taken for an extent without data.

## Fix

The extent's state now decides whether it has data.

## Test

`TestDamagedListsAnObjectWithoutAnyShard`

## Cost

None.
