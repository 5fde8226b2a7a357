# A new group could elect a second leader for its first term

## Found
By a model that tested metadata recovery.

## Symptom
The node that had just recovered or bootstrapped a group was cut off. The other replicas elected a leader of term 2, which that node also led.

## Cause
The creator leads term 2 without an election, as if all replicas had voted for it. Its first snapshot ends in term 1, so its recipients started in term 1 and could still vote in term 2.

## Fix
A replica that installs a snapshot is at least in term 2, and casts no vote in that term.

## Test
`TestNewGroupElectsNoSecondLeaderOfItsFirstTerm`.

## Cost
None.
