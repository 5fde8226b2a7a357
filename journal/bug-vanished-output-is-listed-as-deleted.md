# `recover` lists the objects of a vanished output as deleted

**This bug is open.**

## Found

By the model that built the [tombstones of extents](extent-tombstones.md#what-remains).

## Symptom

The change log lacks a repacking, and its output has lost its row and all files. The objects are lost, but the report of `recover` calls them deleted.

## Cause

Nothing shows that the objects of the input were relocated. A fix would record the outputs in the tombstone of each input, and was not built.

## Test

`TestRecoveryListsTheObjectsOfAVanishedOutputAsDangling` is expected to fail.
