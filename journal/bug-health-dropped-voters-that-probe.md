# Health briefly lost three voters behind a failed link

## Found

`TestEverySiteReportsAFailedLinkBetweenTwoSitesAlike` failed once under load, and the load was blamed. Polling the status in that scenario showed
`QUORUM_AT_RISK` with "3 voters" in 1 of 40 runs. The first guess, a relayed report that timed out, was wrong: every store had answered, and the leader itself reported three.

## Symptom

With the link between the leader's site and a second one down, health was critical now and then, although six voters served throughout.

## Cause

The second site has no leader, and campaigns. Each campaign makes the followers of the third site probe the leader. The leader sets a prober's `commitIndex`
to zero, so that it is contacted until it answers, and the report took that zero for a follower that had never answered. It lasted one round trip:
almost nothing in that test, but 20 ms per campaign and range between real sites.

## Fix

`hasAnswered` is a separate field, which a store's return and the follower's own campaign clear, and a probe does not. A follower that has really lost its
leader reports itself as leaderless. Taking the best round of a survey was rejected, because it would also hide a voter that has just failed.

## Test

`TestReportCountsFollowersThatProbeTheLeader` failed in 3 of 3 runs before, and passes 50. The test of health is unchanged.
