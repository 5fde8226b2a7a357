# `permanent_witnesses` still needed an attestation

## Found
By a model that tested the index on real processes.

## Symptom
With the documented seven machines per site, the voters of two sites were killed, and those of one returned. The cluster waited for `attest`, which the setting promises to prevent.

## Cause
Seven machines form two cells, so six of them are voters. A read quorum was six of nine registers, and only three were on machines without a vote.

## Fix
If the registers on machines without a vote are no read quorum, they are *primary*. Every write quorum includes one, normally the local one, so together they are a second read quorum. The model of the registers searches that variant too.

A set has primaries only if each site that answers has one. Otherwise the loss of a site and a machine could take them all, and block the store.

| Rejected | Reason |
| --- | --- |
| A write quorum of seven | Every commit would cross to another site once more. |
| Only the three machines as witnesses | One of them down would end the proof that the other six registers give. |
| Forming fewer cells | The index would lose half of its capacity. |

## Test
`TestPermanentWitnessesNeedOneMachineWithoutAVotePerSite` and `TestPrimariesOutlastAllVotersAndBlockNoToleratedFailure`.

## Cost
A field in the store's state, from cluster version 7. With the setting and one such machine per site, its failure adds a round trip between sites to that site's syncs until the stores replace it. The failure of all three at once [needs a demotion](bug-three-spare-machines-stopped-service.md).
The setting stays off by default, so the known issue of staggered crashes remains. The asynchronous witnesses cannot end it: they lag, and so prove nothing.
