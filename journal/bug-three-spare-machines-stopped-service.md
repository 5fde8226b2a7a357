# Three machines without a vote stopped all service

## Found
By a model that tested the [primary registers](bug-permanent-witnesses-needed-an-attestation.md) on real processes, before their release.

## Symptom
With `permanent_witnesses`, the one machine without a vote of each site failed. All nine voters ran, but every request got 503. Release 0.5.0 served.

## Cause
Every write quorum includes a primary register, and a store needs a write quorum to replace its registers. That had been accepted as a cost, wrongly: three failed machines are likelier than the crash that the primaries cover.

## Fix
After 0.5 s without any primary, a store records that they are no read quorum. It continues without them once all but one of its voters have witnessed that record, and then chooses a new set.
Primaries that were only cut off can still agree with an older copy. But a store confirms itself only once five voters agree, which then takes four restored ones. A store that starts with primaries also waits for its [survey](asynchronous-witnesses.md), which covers the lag of the voters.

| Rejected | Reason |
| --- | --- |
| Continuing after the timeout alone | With a site down, one restored site and the absent one would agree with the copies. |
| Removing the flags from the state | A run that crashed before the voters had the record would be followed by one that does not wait for them. |

No model covers the demotion.

## Test
`TestServiceContinuesWithoutAllPrimaryRegisters` and `TestPrimaryRegistersAreNotReleasedWithoutASite`.

## Cost
One field. If two voters are down as well, the stores stay blocked until a primary returns, and health does not name those machines.
