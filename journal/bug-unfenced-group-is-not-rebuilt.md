# A group that cannot be fenced is not rebuilt

## Found

A model that ran fault schedules on real processes.

## Symptom

With a site down, and two machines of a 6+6 group in another site, its extents stay readable at margin 0. They are not rebuilt
until the site or one machine returns.

## Cause

A slot changes only after a fence. The six absent drives and one that is rolled back could still acknowledge a two-site stripe, so
the six online drives are no fence.

## Fix

None. Two options were considered, and neither was built:

- Omitting the fence for a group without open extents appears safe, but leaves every group with a gateway's spare extent as it is.
- Changing slots while the group stays unfenced needs a new state of groups, which recovery seals and the sweep of moved files would have to respect.

## Test

`TestTwoMachinesOfOneSiteAreRebuiltDuringOutageOfAnother`, marked as expected to fail.

## Cost

None.
