# One full spare blocked the replacement of voters in every site

## Found
By a model that tested the index on real processes.

## Symptom
One site's spare had a full index drive. After the death of a voter there and of one in another site, the groups stayed at seven voters,
and the outage of the third site stopped all reads.

## Cause
No learner was promoted until all live learners had caught up, and a store that is low on space refuses its snapshot indefinitely.

## Fix
A learner that is ready replaces a dead voter at once. The replacement of live voters still waits for all learners, which keeps a moving range in one cell.

## Test
`TestFullLearnerDoesNotBlockTheReplacementOfADeadVoter`.

## Cost
A move from a cell with a dead voter can take two joint configurations.
