# When a spare replaces an absent voter

## Problem

On 0.4.0, a pause of 23 s replaced an index voter. The spare copied the whole store, 516 MB, and the node that returned deleted its
intact rows. At 25 billion objects a store has 0.9 TB, so each reboot outside `maintenance` cost about two hours of copying (extrapolated).

## Options

| Option | Verdict |
| --- | --- |
| Raise `voter_replacement_delay` to 5 minutes | It also delays the replacement in an outage, where the set has five live voters. Rejected. |
| Scale the delay with the store's size | The delay would differ between a test cluster and production, and would not depend on the risk. Rejected. |
| Start the copy at 20 s, and revert when the voter returns | Ranges swap one by one, so a revert copies those that have moved a second time. Rejected in place of the delay, and [built in addition](#a-voter-that-returns-later). |
| Wait longer only while the set keeps a margin | Chosen. |

The margin is a quorum after the loss of any site. Eight working voters have it, and seven do not, wherever the two absent ones are.
So the only absent voter has 15 times the setting, up to 5 minutes. The factor keeps one setting, and keeps the delay short in a cluster that has shortened it.

A voter does not count as working if it is down, in maintenance, short of space, or has a failed store. Control cannot see whether a new member has caught up.
It takes a store that lacks a quarter of the set's largest, and at least 1 GiB, for one that is still being filled. The control voters' nodes
differ in their index stores, so that test often fails for the control group of a large cluster, which then uses the short delay. Its store is small.

## Cost

A voter that is really dead is replaced 280 s later. The copy takes about 6,500 s at full size, so the time with eight voters grows by 4%.
A second failure in those minutes restores the short delay for both at once.

## A voter that returns later

The delay does nothing for a repair of ten minutes, or for two voters that are absent together. The copy then runs for hours beside an intact store.
When the spare has the fraction *f* of the ranges, the copy still needs 1 − *f* of a store, and a revert needs *f*. Control therefore reverts while *f* is below a half.

| Question | Rejected | Chosen |
| --- | --- | --- |
| What measures *f*? | The bytes of the stores: they include the log, control's store and pending compactions, so a small store that is complete can look half empty. | The number of replicas in the heartbeat, against the highest in the cell |
| Where is the former member recorded? | In the leader's memory: an outage often changes the leader too. | In the cell, until the spare has half |
| Which former member is taken back? | Any: one with an empty store would start the copy again. | One with more replicas than the spare |

The ranges need no new step. A leader drops a learner that is no longer desired, and a range that has changed its voters changes them back. Control's own group is small, and is not reverted.
`TestFormerVoterReturnsToAllGroups` has one range in each state: the voter that returns receives one snapshot instead of two.

**The first version never replaced a machine that kept failing.** Each return discarded the spare's copy, so with a return every hour or two the spare never reached half, and the cell mostly had eight voters.
The cell now records each revert for a day, and a second replacement of that member is final. Requiring some uptime before a revert would only move the period at which this happens.

## Who sends the copy

Two thirds of the leaders are in other sites, so two thirds of a store crossed the links between sites: 0.6 TB at 25 billion objects (extrapolated).

| Option | Verdict |
| --- | --- |
| Move the leaders to the spare's site first | Each move costs an election, and two stores would lead the whole cell for hours. |
| The learner asks a local voter | The leader must learn the position to continue from, and retain its log meanwhile. That needs the same exchange, and a new state in the learner. |
| The leader calls a follower in that site, which sends its own state | Chosen. The call takes one of the leader's nine transfers. If the follower fails, the leader sends the snapshot itself. |

**The first version delegated no replacement.** The leader asks as soon as it has added the learner, which its follower has not applied yet. The follower now waits up to 2 s for that.

**A refusal by the recipient is no failure of the follower.** A recipient takes 16 snapshots at once, and a cell offers up to 72. If the leader repeated each refused offer itself, it would win many of the free sessions.

In virtual time, with the other sites' nodes limited to 100 KB/s, 3 MB arrive within 4 s; from the leader they would need 30 s.
A sender is [paced](catch-up-pacing.md) at 32 MiB/s while the leader has requests. With two senders instead of eight, a busy cell copies at most 64 MiB/s, which is half of the spare's link of 1 Gbit/s.
A store of 0.9 TB then takes about four hours instead of two (extrapolated). A group that lacks a quorum without the copy delegates nothing, and is not paced.
