# Moves filled the replacement of a failed drive

## Found

By a model that tested the [previous fix for full sites](bug-full-site-was-not-rebuilt.md) on real processes.

## Symptom

A drive of a full site was replaced by an empty one of the same size. It received slots of other drives, and a slot of the failed drive then fitted nowhere.
The margin was still 3 after 70 s in 5 of the tester's 5 runs. With `max_concurrent_moves=0`, both of two runs rebuilt every slot.

## Cause

A build that logged every plan showed it. Moves and replacements are planned by separate loops, and the model of the moves did not include the slots that still lacked a drive.
A replacement takes effect only after a fence, and a move reserves its destination at once, so the moves came first. In one run, four lost slots of 19.4 MiB were waiting when the empty drive of 32 MiB registered.
The next plan sent it five balancing moves of 21.4 MiB. The replacement came 0.9 s later, and had space for two slots. The tester had suspected the limit on rebuilds in an incomplete site, which plays no part here.

The remaining slots could go only to the sources of those moves, once a sweep had found their former files reclaimable, 20 s later. Of two traced runs, one had then rebuilt them after about 45 s, and the other had not after 70 s.

## Fix

Slots that need a drive have a priority: lost, then blocked by a full drive, then draining, then offline. Before moves are planned, the slots with a higher priority reserve space on the drives that they would get.
A running balancing move or drain is cancelled if more slots with a higher priority fit into its site without the moves that are still copying.

| Option | Result |
| --- | --- |
| No move in a site with a lost slot | Rejected on paper. If the only empty drive is already in the slot's group, moves to it are the only way to make space on another drive. |
| Plan replacements before moves in one loop | Rejected on paper. A round fences only a quarter of the groups, and it covers neither drains nor moves that began before the failure. |

## Test

`TestMovesLeaveSpaceForALostDrive`, `TestBalancingLeavesSpaceForAnOfflineDrive`, `TestBalancingLeavesSpaceForADrainWhoseGroupsAreFenced` and `TestRunningMovesAreCancelledOnlyIfTheirSpaceIsNeeded`.
`TestBalancingContinuesBesideALostSlotThatFitsNowhere` guards against the first option.

## Cost

- In a nearly full site, added drives fill later while a node is offline outside maintenance, and a cancelled move has copied in vain.
- Each plan chooses a drive for every waiting slot. That time was not measured in a large cluster.
- Only moves observe the reservation. PUTs and re-encoding can still use the space of a drive that has a slot. No format changes.
