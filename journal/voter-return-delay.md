# When a spare replaces an absent voter

## Problem

On 0.4.0, a pause of 23 s replaced an index voter. The spare copied the whole store, 516 MB, and the node that returned deleted its
intact rows. At 25 billion objects a store has 0.9 TB, so each reboot outside `maintenance` cost about two hours of copying (extrapolated).

## Options

| Option | Verdict |
| --- | --- |
| Raise `voter_replacement_delay` to 5 minutes | It also delays the replacement in an outage, where the set has five live voters. Rejected. |
| Scale the delay with the store's size | The delay would differ between a test cluster and production, and would not depend on the risk. Rejected. |
| Start the copy at 20 s, and revert when the voter returns | Ranges swap one by one, so a revert copies those that have moved a second time. Not built. |
| Wait longer only while the set keeps a margin | Chosen. |

The margin is a quorum after the loss of any site. Eight working voters have it, and seven do not, wherever the two absent ones are.
So the only absent voter has 15 times the setting, up to 5 minutes. The factor keeps one setting, and keeps the delay short in a cluster that has shortened it.

A voter does not count as working if it is down, in maintenance, short of space, or has a failed store. Control cannot see whether a new member has caught up.
It takes a store that lacks a quarter of the set's largest, and at least 1 GiB, for one that is still being filled. The control voters' nodes
differ in their index stores, so that test often fails for the control group of a large cluster, which then uses the short delay. Its store is small.

## Cost

A voter that is really dead is replaced 280 s later. The copy takes about 6,500 s at full size, so the time with eight voters grows by 4%.
A second failure in those minutes restores the short delay for both at once.
