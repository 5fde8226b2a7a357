# Simultaneous campaigns split the votes

## Symptom

Of four failovers in quick succession, after which five of nine voters remain, a few took 450 to 1,140 ms in place of 210. One run in 400 exceeded even the 950 ms that the test allowed.

## Cause

A trace of the vote requests showed the same pattern in each slow election that I read. Followers campaign in the order of their ranks, three round trips apart, but each counts from its own timeout,
and those were up to 80 ms apart. Two of them thus sent their pre-vote requests within one one-way delay. Raft grants any number of pre-votes, also as a pre-candidate, so both passed and voted for themselves.
With five or six voters, neither then has a majority. The next attempt follows after a random 6 to 15 round trips, and can collide again.

## Options

| Option | Verdict |
| --- | --- |
| A wider stagger | Not built. It delays every failover whose first candidate cannot win. |
| The better pre-candidate refuses its rival's pre-vote | Not built. With six voters, the rival passes without it. |
| **The worse one ignores the pre-votes that it then receives** | Crossed requests arrive before either pre-vote ends. The longer log prevails, and then the lower replica ID. The other keeps its short retry. |

It only drops responses, so safety does not depend on it. It applies only to urgent campaigns, which end within two seconds of the last request.

| 1,600 failovers in virtual time, 20 ms between sites | p50, ms | p99 | Slowest | Above 300 ms |
| --- | --- | --- | --- | --- |
| Before | 211 | 421 | 1,141 | 43 |
| After | 211 | 241 | 241 | 0 |

`TestSimultaneousCampaignsSplitNoVotes` starts two campaigns at one instant. `TestFourthFailoverInFiveSecondsIsNotHeldDown` now allows 450 ms with five voters too.
