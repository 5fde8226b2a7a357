# Slots moved to a node whose stop was approved

## Found

By a model that compared the stop guard with the work that now continues during an outage.

## Symptom

With 6+6 on four nodes per site and a site down, `maintenance` approved a node at a margin of 1. A drain of another node then moved slots to it, and its stop left a margin of 0,
in virtual time and on real processes. The same is possible with all sites up, where the margin is rarely that small.

## Cause

The guard checked the voter sets that the map assigns to a target, but not the slots. The scheduler took a running node in maintenance for an ordinary destination.

## Fix

Drains and balancing treat such a node as down, and a move to it is cancelled. The guard counts a slot as absent if its move ends on stopped hardware, which covers a move that completes before its cancellation.
Rebuilds may still use the node: their slot was already missing at the approval.

## Cost

A drain waits while its only possible destinations are in maintenance, and a cancelled move loses its copy.

## Test

`TestDrainDoesNotLowerTheMarginOfAnApprovedStop`, `TestCheckStopDuringOutage`.
