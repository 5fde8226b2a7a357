# The only full index drive of a cell keeps growing until its store fails

**This bug is open.**

## Found

By a model that reviewed the journal. No fix was attempted.

## Symptom

Without a spare in its site, a voter with a full index drive spends its reserve, and its store then fails. A second full drive stops the PUTs of the cell.

## Cause

A range refuses PUTs only from its second full voter on, and a follower stores whatever its leader admits. [An earlier entry](bug-full-index-follower-exhausts-reserve.md) has the attempt to suspend such a follower, and why it was reverted.

## Test

`TestOnlyFullIndexDriveStopsGrowing` is expected to fail: 1,000 PUTs add 3.6 MB to the full drive. It does not continue until the store fails.
