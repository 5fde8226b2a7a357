# A snapshot overwrote another history that had the same terms

## Found
By a model that tested restores on real processes.

## Symptom
Two sites were restored from copies of stopped nodes, and accepted five PUTs. The third returned with the original history, and its snapshots replaced their rows.
The PUTs were gone, and no replica was contradicted.

## Cause
A snapshot described its history only by the indexes and terms around each change of the term. After a copy of stopped nodes, both histories start the same term at the same index.

The returning replicas were verified because a voter that needs a snapshot counts as agreeing. That rule stays: after the loss of a site and a drive,
one replica can be the only one that is current, and the other four need its snapshot.

## Fix
The term history has history digests, and also lists the second entry of each term. The first is empty, and the second has a random proposal ID.
The recipient of a snapshot or a removal compares that list with its own, which covers its truncated entries too.

## Test
`TestSnapshotOfAForkInARepeatedTermContradictsItsRecipient`.

## Cost
Three positions with digests for each term, in place of two without. The fields exist in release 0.3.0, which ignores them here.
Terms that 0.3.0 has truncated have no digests.
