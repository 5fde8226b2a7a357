# A split into many ranges can leave one without a leader for a second or two

**This bug is open.**

## Found

By a full CI run, in which the first listing of `TestRoundTripsDoNotGrowWithTheRanges` took 1,267 ms of virtual time instead of about 300. Its later calls were normal.

## Measurements

The test splits 41 ranges into 1,001, and lists them a second later. That failure did not recur in 448 runs. The first guesses were the new comparison of sync counters on new connections, and the timeout of a quorum read, which is also one second. Nothing supported either.

A copy of the test then compared every replica with its leader each 100 ms:

| Code | Runs | With a range that had no leader after the split | Still without one after a second | First listing in that run |
| --- | --- | --- | --- | --- |
| 0.5.0 | 252 | 2 | 1 | 499 ms |
| e252a290 | 175 | 3 | 1 | 485 ms |

All nine replicas of such a range were in term 4 with only their initial entry. So its designated first leader never led, and at least one election then failed. A further failed election would give the delay of the CI run; that is inferred.
Why the first leader did not lead is not traced, and no fix was attempted.

## Test

`TestRoundTripsDoNotGrowWithTheRanges` counts the round trips of calls, so it now waits up to 3 s longer until every range has a leader. Its limits are unchanged. The first version of that change could wait two minutes, which a model that reviewed it rejected.
`TestEveryRangeHasALeaderOneSecondAfterASplit` keeps the former limit, and is expected to fail now and then.
