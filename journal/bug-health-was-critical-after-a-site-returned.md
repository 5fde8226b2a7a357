# Health was critical after a site had returned

## Found

On [498 machines](where-the-time-goes.md#at-full-size-with-subscriptions), two cells had `QUORUM_AT_RISK` with five voters 15 s after a paused site had returned. Six voters had served throughout the outage.
The leaders' reports were not kept, so the cause below is one that reproduces the symptom. It is not proved to be the only one in that run.

## Wrong guess

Followers that catch up share [one rate limit](catch-up-pacing.md), so a live voter that stalls might wait behind the returned ones, and really lose its margin.
In virtual time, with 2.5 MB/s of entries and a backlog of about 45 MB for each of three returned voters, a live voter in the second site was paused for 2 s.
It counted again within 0.4 s and had caught up within 0.8 s, as it did without a return. The returned voters needed 8 to 9 s. No voter was restarted or replaced.

## Cause

A survey has up to five rounds, because a range has no leader during a transfer, and a new leader counts nobody until its first tick. A group's report is final once all voters that respond are current.
In an outage, the absent voters do not respond, so the first good round is final. After the return they respond, but are behind. No group was then final, each round replaced the one before, and
**only the last round counted.** Health takes the lowest count of all ranges, so one transfer or one stall anywhere in that instant made it critical. The guards read the same survey, and refused needlessly.

| 40 surveys in virtual time, with six current voters and a transfer about every second | Fewer than six voters |
| --- | --- |
| The site is absent | 0 |
| It has returned, and is behind | 5: no leader twice, one voter twice, three once |
| The same, with the fix | 0 |

## Options

| Option | Verdict |
| --- | --- |
| A report with six voters is final | A healthy group would be reported with six if a round met a new leader. |
| Count each voter that was current in any round | The result describes no instant, and the guards and the erasure proof rely on it. |
| Keep an earlier report with a quorum, unless a later one has other members or counts as many | Chosen. |

[An earlier entry](bug-health-dropped-voters-that-probe.md) rejected the best round, because it hides a voter that has just failed. It hides only a failure after the request began, as every final report already does.
A voter that is behind in all rounds still does not count, so five current voters remain critical.

## Test

Two cases of `TestLeadershipTransferDuringCatchUpKeepsTheVoterCount` failed before, with one voter and with none. The other four require the lower count where it is true.

## A retained report counted a voter that had failed

A review found that the first fix ignored evidence which the survey already had. With one voter behind, a second voter that stopped responding, lost its store or became unready in a later round still counted,
so health and the guards had one voter too many. The failure had to fall within that survey, which lasts 1.75 s plus its timeouts. A retained report now loses those members.
It is then a subset of one instant, so it never overstates that instant. All six cases of `TestRetainedReportCountsNoVoterThatHasSinceFailed` counted eight voters instead of seven before.
