# A restored site and one more voter proved each other

## Found
By a model that compared the rules of the [rollback evidence](rollback-evidence.md) with the promised bound.

## Symptom
Site 3 was down. Site 1 and one voter of site 2 were copied at one time, and later restored. When site 3 returned while the other two voters of site 2 were down, the group served without every write since the copies.

## Cause
The four copies were a majority of the six voters that they had recorded as present, and they were in two sites. That was enough for a proof.

## Fix
Without an intact witness, the voters that agree or were replaced must be more than one site and one voter.

## Test
`TestRestoredSiteAndVoterDoNotProveEachOther`, and the case "three of five voters" of `TestRestoredVotersWaitForIntactOnes`.

## Cost
Availability. If a site is down, the other two lose power, and one of those returns with only one voter, the return of the first site no longer restores service. That takes a second voter, an empty store in its place, or `attest`.
The same holds after a [stop of the nodes one by one](bug-sequential-stop-needs-the-last-voters.md).
