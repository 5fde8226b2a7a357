# The only full index drive of a cell kept growing until its store failed

## Found

By a model that reviewed the journal.

## Symptom

Without a spare in its site, a voter with a full index drive spent its reserve. Its store then failed, and so could the control store on that drive.

## Cause

A range refuses PUTs only from its second full voter on, and a follower stores whatever its leader admits.

## Fix

A store that has spent half of its reserve stops sending, so its leaders send it no entries. It follows again once it has its reserve back, a second voter is low on space, or one of its groups has no quorum without it.

Refusing the PUTs was rejected again: one full drive would stop all writes of its cell. An [earlier suspension](bug-full-index-follower-exhausts-reserve.md) was reverted, and this one differs in three ways.

| The earlier suspension | This one |
| --- | --- |
| Began at the reserve, long before the store would fail | Begins at half of it. The rest is for a flush and a compaction. |
| Suspended up to four voters, so that a site outage left no quorum | Suspends only the one voter that is low on space, which is the drive that a range tolerates beside a site |
| Could never take a snapshot | [Takes those that fit](bug-full-index-stays-full.md) |

## Test

`TestOnlyFullIndexDriveStopsGrowing`, in which 1,000 PUTs added 3.6 MB to the drive before the fix, and `TestSuspendedVoterReturnsWhenItsGroupNeedsIt`.

## Cost

The voter is lost somewhat earlier than by a failure. If a site and another voter then fail, the ranges that it cannot catch up with in its free space are unavailable.
A suspended store receives no deletions, so only a spare or more space on its drive brings it back. Health reports its drive, its absence and, misleadingly, `LINK_DOWN`.
