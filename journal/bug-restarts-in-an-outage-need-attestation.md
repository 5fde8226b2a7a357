# Some restarts with intact disks wait for an operator

**This bug is open.**

## Found

By a model that reviewed the journal. No fix was attempted.

## Symptom

If two voters restart within 2 s of the failure of a site, their groups wait for `attest`, or for that site. The manual lists [the other cases](../docs/raft.md#when-an-attestation-is-needed). Nothing is lost.

## Cause

The voters have not yet chosen witnesses for the outage, and too few peers remain to prove that their disks are current. Without that evidence, a restart [looks like a restore](rollback-evidence.md).

## Test

`TestTwoVotersRestartRightAfterASiteHasFailed` is expected to fail. It passed when the voters restarted a few seconds later. The other cases have no such test.
