# Old index drives served the abandoned history

## Found

By a model that tested the operator's tools.

## Symptom

After a recovery, the nine voters restarted with their old index drives. A running gateway answered 404 for an acknowledged object, a DELETE succeeded in the old history, and health was `ok`.

## Cause

Only a map stops old index replicas, and these nodes had none. The old control group elected a leader, and nodes without data drives accepted it.

## Fix

Each index request names the last recovery in the client's map, and a store that has not applied it serves nothing.
The control leader compares its state with the map versions and drive fences in the heartbeats. It gives a gateway its first map only once nodes in two sites agree, and refuses every request once two sites contradict it.

Making every index store wait for its first map was rejected: that would also cost availability in clusters that were never recovered.

## Test

`TestSupersededControlServesNoGateway`, `TestSupersededIndexStoresWithoutAMapServeNoGateway`.

## Cost

A gateway starts only when storage nodes of two sites reach control. After a recovery of the index, a restarted index store serves only once it has a map.
