# A scrub counted as complete without reading every shard

## Found

A model that reviewed the code, with tests on virtual time. A model that tested disk faults found the third case by reading.

## Symptom

- In a site outage, three bit flips in a provisionally sealed extent, each followed by a requested scrub, left an unreadable object at a reported margin of 2.
- A maintainer could not reach a site for 40 s. The scrub counted as done, and four shards stayed corrupt.
- Damage in the finished part of a running rebuild survived a scrub.

## Cause

Control listed only final seals for scrubbing. A requested or overdue scrub finished if any drive answered. Missing slots were not
read.

## Fix

From cluster version 5, provisional seals are scrubbed and count toward the scrub's age. A scrub finishes only after it has read
every slot on an online drive, including one that came online meanwhile, and it records its start time. It reads a missing slot up
to its first invalid block, and adds a [damage report](bug-damage-during-rebuild.md).

Rejected without a build: reporting every missing slot unread. With a short scrub period, no rebuild would complete.

## Test

`TestRequestedScrubRepairsExtentWithProvisionalSeal`, `TestRequestedScrubIsPendingUntilEveryOnlineDriveIsVerified`,
`TestUnresponsiveOnlineDriveIsNotDamagedAndLeavesVerificationUnfinished`, `TestDamageInSlotUnderRebuildIsReported`.

## Cost

While an online drive does not answer, its due extents are read again in every round, and `scrub --wait` waits.
