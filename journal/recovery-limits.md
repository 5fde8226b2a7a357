# What a recovery cannot know

Two limits of `recover` were examined again for a fix. Both need the loss of at least five of a group's nine index drives, which is beyond a site and a drive.

## The last writes

A write is acknowledged once five index drives have it, and reaches the log on the data drives up to 10 s later. If those index drives are destroyed meanwhile, no copy exists.
The only remedy is to acknowledge after the log has the write, which contradicts three other promises:

- Only committed entries may be logged, so each PUT would need a second round trip between sites, and a stripe of its own store, after its commit.
- A full cluster has no space for the log, and gets it back only through deletions. Those would wait for the log, and the log for them.
- Only control allocates extents. Requests would stop in an outage of control once the spare extents are used up.

Any bounded buffer of unlogged changes overflows in such a stall, so a gap cannot be excluded either, only reported. The records of a lost PUT are on the data drives, but a deletion or a lock has none.
They cannot be salvaged, because a data key that could be read without its index row would outlive an erasure.

A range whose last links are lost looks like an idle one for a minute, the interval of idle links. The printed recovery point is the time of the last link that was read, so it is right in both cases.

That argument was incomplete. A right recovery point does not tell the operator whether anything was acknowledged after it, and the command exited with 0 after a stall of any length. A leader now [records a stall](bug-recovery-did-not-report-a-stalled-log.md) on the data drives.
Two cases remain without a warning: a leader that serves while it reaches no data drive, and a last stripe that was written and then vanished from every drive. In both, the drives are the same as if the range had stopped at its last link, so no reader can tell.

## A fork inside a gap

Take a log that ends at some state, has a gap, and continues at a later position. In one execution the buffer has overflowed. In another, the voters were restored to an earlier state, and have written past that position in the gap.
`TestForkInsideAGapLeavesTheLogOfOneHistory` generates both, and the logs are the same but for the values of opaque digests. No reader can tell them apart.

A writer could add the digest that its own history had at the end of the earlier links, but it does not know where that is: the restored voters never saw those links, and a gap can also be a stripe that was lost after its write.
It would have to repeat the digest of every entry since the oldest retained checkpoint in each link, or keep them through an overflow, whose purpose is to bound that space.

A writer could narrow the case of an overflow, by keeping the digests at the start of its gap. That proves one history if the log ends at one of them. Otherwise the writer may only have missed what its predecessor logged, and the reader knows no more than before.
So the exposure cannot be closed, and the report would be the same.

`recover` reports the gap with its keys and interval, and exits with 2. The checkpoint that follows each overflow ends the exposure, because the rows then come from one history.

## Two reports that did not recur

The [check of release 0.4.0](checks-0.4.0.md) saw a `recover` that did not return within 150 s, DELETEs that got status 500 during an upgrade, and an `undelete` that missed seven keys after an upgrade from 0.3.0.
On nine processes and a saturated machine, 300 objects were deleted during an upgrade from 0.5.0, site by site. No DELETE got status 500, and `undelete` restored all of them without a gap.
Four recoveries followed, each after three kills of all nodes and with empty index directories. They took 7 to 15 s, and lost nothing. That is one run, and it does not explain the reports.
One [endless wait](bug-recovery-waited-for-superseded-replicas.md) of a recovery was found separately.
