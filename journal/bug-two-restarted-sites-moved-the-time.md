# Two sites that restarted together moved the cluster time

## Found

By a model that tested the [fix for starts with wrong clocks](bug-start-with-wrong-clocks-expired-objects.md).

## Symptom

Two sites returned with clocks ten minutes behind. The third had kept the right time, but adopted theirs and served an expired presigned URL.

## Cause

If the new control leader had restarted too, neither it nor the restarted nodes had a cluster time, so none of them got a start offset.

## Fix

The offsets then refer to the cluster time of a site that kept running. Two sites without a time wait 4 s for the third.
A first attempt stopped waiting once the third had a vote, which its restarted nodes could supply before the running ones reported.

Taking that time unchecked would let a site that was paused or cut off capture the cluster. It counts only if the site's wall clocks confirm it,
it is not before the last update of the clock history, and it is too early for a site that missed a step back.

The restarted sites still decide if the third is unreachable for those 4 s, or if the outage was longer than a recorded step back. The leader cannot tell those runs from a correction. The step is recorded, so no period ends early.

## Test

`TestSimultaneousRestartOfTwoSitesWithWrongClocksDoesNotMoveClusterTime`, `TestRestartedLeaderUsesOnlyAConfirmedTimeOfARunningSite`.

## Cost

A start of two sites without the third is ready 4 s later. The fix needs cluster version 5.
