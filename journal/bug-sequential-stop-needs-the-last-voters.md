# After a stop of the nodes one by one, eight voters serve nothing

## Found
By a model that tested the fix for [a restored site and one more voter](bug-restored-site-and-voter-proved-each-other.md), of which this is a cost.

## Symptom
All nodes were stopped about 2 s apart, site by site. All but one of the second site were started again. Control had no quorum, and GET returned 503 until that node returned. Release 0.3.0 serves.

## Cause
The last five voters, a site and two more, had recorded the first four as absent. Without one of the two, the four witnesses that agree are a site and a drive, which may have been restored together.
The first four are proved, but an election needs six.

## Fix
[Stop records](node-witnesses.md#stop-records) on storage nodes fix it for clean stops. Every rule that serves this run from the voters' disks returns old values in another run, which now waits:

1. The nodes stop in the same way. The last site and one of the two voters are copied.
2. The last five start, are [attested](../docs/operations.md#a-group-waits-for-an-attestation) truthfully, and commit a write.
3. The four copies are restored, and start with the first four voters. Only the missing voter has the write.

The eight running voters have the same disks in both runs, whatever a clean stop writes, and the restore is within a site and a drive.

| Attempt | Result |
| --- | --- |
| Count the absent voters as independent witnesses once eight voters answer | Built. It serves the reported run. In the run above it elects a leader that lacks the write, and so it does without an attestation if the copies are of running voters. |
| The same, only for a store with a marker of a clean stop, and if no voter has a later term | Not built. It assumes that a restarted store commits only with a sixth voter, which would remember. An attestation needs none, so the run above meets both conditions. |
| The marker, and no attestation of five stores that have it | Not built. Five survivors of a lost site and drive could then never serve again after a clean restart. |

The earlier fix stays, because an old value is worse than a wait. Without stop records, service resumes when the voter returns, also with an empty store, or after `attest`.

## Test
`TestEightVotersServeAfterSequentialStop` and `TestStopWitnessesFindTheResumptionOfARestoredSiteAndVoter`. `TestAbsentVotersDoNotProveARestoredSiteAndVoter` has both runs with a restore, and `scripts/check-mutations` applies the first attempt to it.
`TestLastVoterOrAttestationRestoresServiceAfterSequentialStop` covers the three remedies.

## Cost
The first commit after such a stop waits for storage nodes in two sites.
