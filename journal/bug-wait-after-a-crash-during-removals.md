# Control waited after a crash during the removal of voters

## Found
By the simulation, with seed 740296, during the [checks of 0.5.0](checks-0.5.0.md). Whether the wait was one that the manual describes had not been established.

## Result
It is. The seed failed in five of ten runs. In each of the five, the simulated operator had removed two voters a few seconds before all nodes crashed. In the two passing runs that were examined, it had removed none.
In the run whose state was examined, their successors were still learners. A removed node is refused, so two witnesses were silent, and [seven voters prove no store](rollback-evidence.md#two-sites-prove-no-store). The manual now names removed voters in that case.

## Not changed
A removed voter could count like one with an empty store, which would end this wait. That would also let two sites prove each other after `site-lost`, which no model covers.

## Test
The simulated operator now attests in this state, and only while health asks for it. The harness takes the removals from the newest map that any node has had.
`TestCrashOfAllNodesWaitsForAttestationOnlyBesideTwoRemovedVoters` builds the state directly: with one removed voter the cluster resumes unaided, and with two it needs the attestation.

A first version decided for one store after another. Its own attestations then left fewer than three unconfirmed voters, so it omitted the last two stores, and the seed failed again. It now decides for all stores first, as the printed command does.
