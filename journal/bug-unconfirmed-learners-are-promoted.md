# A range stayed without a leader after a swap of voters

## Found
By a model that tested range moves with a failed source store.

## Symptom
A site was down, and the leader failed just after it had replaced voters. The group elected no leader, although five of its voters were running.

## Cause
A learner was promoted once it had caught up. It becomes confirmed a few ticks later, through an entry of the leader.
Five voters can elect only if all are confirmed, and without a leader the new ones never were.

## Fix
The leader promotes a learner only after the learner's present run has answered a position request. Only confirmed replicas answer one, also in release 0.3.0.

## Test
`TestLeaderFailsJustAfterASwapWhileASiteIsDown`.

## Cost
A replacement waits for one more commit and one round trip.
