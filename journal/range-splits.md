# Splitting and spreading index ranges

## Problem

A range that admits 4,000 writes/s gets a step to 40,000, and the latency objective must hold again
within 2 s. While it is unsplit, the backlog grows by 36,000 writes/s, so each 100 ms of detection
costs about as much again in draining. Ranges never merge, so a needless split is permanent.

Unless stated otherwise, figures are from simulations in virtual time with 20 ms between sites. They
measure the protocol; computation takes no time in them.

## The detector

It runs on the request path, without a timer, in windows of 100 ms that each keep up to 1,024 keys.
It counts first attempts only, so it sees offered load and not retries. One split creates enough
children to run at half of their capacity; the other half drains the backlog. Quantiles of sampled
keys, and not of users, are what keeps a Zipf user from defeating it: a busy user is itself divided.

| `TestHotPrefixAtFullRate`, three runs | Objective holds again after | Slowest PUT | Ranges |
| --- | --- | --- | --- |
| Step to 40,000/s | 0.3 s | 0.65–0.78 s | about 20 |
| Date change, no pre-split | 0.3 s | 0.74–0.77 s | 39–41 |
| Date change, pre-split | never missed | 0.11 s | 38–42 |

"After" is in scheduled send time: the last 100 ms in which more than 1% of PUTs took over 250 ms.

With real sockets and one disk for nine stores this is **not** shown. On an idle 32-core machine, at
40,000 commits/s, the objective held from 2 s after the step in one of three runs; see
[index-commit-path.md](index-commit-path.md).

### What went wrong

- **Quantiles from one window.** At a fortieth of the rates a window has 100 keys for 20 children,
  some children started overloaded, and recovery took 2.1 s. Windows with the same distribution are
  now pooled until there are 16 keys per child, and "sustained" is a duration, not a window count.
- **A backlog looked like load.** Three minutes of faults at 470 writes/s with a limit of 150 left 107
  to 324 ranges. Writes that had waited for a leader had never been counted, and arrived at once. A
  write that has backed off twice is now marked as a retry, a severe overload must last three windows,
  and the split is sized from the last two. That fault run was not repeated here.
- **Sizing from the lower of two windows.** It was meant to resist backlogs. With writes in bursts
  50 ms apart, a window sometimes held one burst and not two, the split made half of the ranges
  needed, and 5 of 64 runs at a tenth of the rates took over 2 s. The plan now uses the mean of the
  two, and the slowest of 240 recoveries took 0.8 s. At a fortieth of the rates (a limit of 100),
  2 of 240 still take 2.1 s, probably because a second split needs longer to gather its sample. The
  quick test of a hot prefix therefore runs at a tenth, with the same bound.
- **Concurrent splits chose the same leader.** Each gave its children to the least loaded store, which
  then led 1,230 of 2,825 writes/s. A child now goes to a random store below the mean; the busiest
  store led about 400 at the same stage.

### Check of the changed test

The move from a fortieth to a tenth of the rates kept every assertion, but it is **not as strict**: it
removed the workload that failed, and the system was not fixed. That workload is back, unchanged, as
`TestHotPrefixAtLowWriteLimit`. It failed in about 2% of its runs until the change below,
and now runs by default. The load lasts 2.2 s, so "2.1 s" is close to the most that it can report.

In 70 more recoveries at a fortieth, the slowest took 1.5 s and 7 took over 1 s. In the one slow run
that was examined, the split after the date change estimated 834 of the 1,000 writes/s and made 17
ranges instead of 20. Several children then ran near their limit of 100, and one split again 0.8 s
later. A longer estimate could fix that, but would count backlogs as load again; it was not tried.

### The cause of the slow recoveries

The rate estimate was the smaller error. A child that is defined by 16 sampled keys has a share with a
gamma distribution and 25% of deviation, so the largest of 20 children, planned at 50% of the limit, can
run above 80% of it: 43 children of 300 simulated splits did. Such a child drains its backlog with the
remaining fifth, or must gather a sample for a second split. Waiting for more keys grows the backlog, so
the split now adds children until the share three deviations up stays below 65%. Large samples, as at
full rate, add none.

| Variant | Runs of `TestHotPrefixAtLowWriteLimit` | Slowest recovery | Failures |
| --- | --- | --- | --- |
| Any number of added children | 150 | 1.4 s | 1, with 81 ranges where 80 are allowed |
| At most half as many again | 300 | 1.6 s | none; at most 72 ranges |

An earlier change of the same test, from nine leaders to at least three, follows the rule under "How
many leaders". It is weaker, and the old assertion would contradict that rule.

## Increasing keys

"Are all new keys above the old ones?" is true of a date change, and false of timestamps that
gateways reorder. So adjacent windows are compared by their Kolmogorov-Smirnov distance. A date change
fails that once, and costs one window. A distribution that keeps drifting is judged after ten windows
against the first: if 90% of the writes lie beyond all of its keys, the range reports monotonic keys,
and otherwise it splits, because part of its load is divisible. Tests cover reordering by 200 ms.

## Pre-splitting

A central planner would need everyone's samples and a time zone. Instead each busy range asks for its
own start key with the date advanced by one day, and for that range to have its own cell and leader.
The date comes from the keys being written. Only ranges that take writes ask, so it cannot run ahead.

## How many leaders

| Rule | Outcome |
| --- | --- |
| Spread over all nine stores | Every leading store runs its own Raft rounds and gets its own batch from each gateway. |
| One leader per 8,000 writes/s, at least three | Wrong on separate machines. With 36 gateways at 8,000 PUT/s and 4,000 reads/s, each of three leaders used half of its cores. A leader saturates near 6,000 request messages/s, and with hundreds of gateways nearly every operation is a message. |
| The larger of messages / 2,500 and writes / 8,000 | Chosen. It also splits ranges, so it works without a write limit. |

A gateway counts for at most 200 messages/s. A few busy gateways send more than that, but their
batches grow under load, and more leaders would not reduce the messages per store.

## Balancing without a coordinator

Leaders act alone on loads that are a second old, so every rule has to survive nine stores applying it
at once. `TestManyGatewaysSpreadOverAllCells` is the main job at a fortieth of its rates, with four
cells and 150 clients.

- The first version started no move while one was in progress in the cell, so one leader's move would
  block the other eight. Load is now counted for the cell that a range is assigned to.
- After a move, most leaders landed on the first store of the new cell (200 to 320 writes/s against a
  mean of 78): the choice of a successor rotated over the outgoing voters too.
- A store that returned from a pause led nothing, so it was the balancer's first choice, and each
  transfer held a range's writes until it timed out. Separate machines showed a second stall of up to
  1.9 s; the simulation, 1.1 to 1.2 s in three of four runs. A target must now be caught up and have
  been live for 10 s.
- The first writes after midnight took up to 0.88 s although the ranges existed: a gateway looked for
  them in the wrong cell seven times before it asked all. After the fix, p99 was 108 ms.

In the last run, all four cells had load at 4 s and all 36 stores at 9 s. The objective held from
0.7 s on, through all moves. The new date was on all 36 stores in its first second.

**Still imperfect.** Moves overshoot: the first cell fell to half of its share at 8 s and got load
back by 14 s. Leaders kept moving afterwards, and the busiest store led 1.2 to 2.2 times the mean. At
this scale a store's count per second has 11% of sampling noise, against a tolerance of 20%; how much
of the movement remains at full rate is not known.

## Congestion collapse

On separate machines, 432 gateways stepped to 20,000 PUT/s and 9,000 reads/s on one range. Its store
could receive about 6,000 messages/s. Raft heartbeats starved, the store handed the range to the next
one as "slow", splits failed, and it never recovered: 7,000 operations per gateway caused 55,000
retries. The simulations had missed it because their network has no capacity.

The client's batch interval was capped at 8 ms, and was zero before the first answer. A feedback rule
alone reacts only after the backlog exists, so the fix uses the gateway count from the map:

- a window of batches in flight, which bounds the backlog before any answer;
- after a sign of congestion, a jump straight to the fair interval, which is negligible with few gateways;
- paced lookups, and no prefetch;
- no hand-off by a store that is flooded with requests;
- a split estimates messages from the offered writes, because a congested store sees too few. It had
  chosen three leaders for this load, and now chooses nine.

They were measured only together. In a model of that receiver, the backlog stayed under 250 ms and
latency under 0.6 s. In `TestColdStepFromManyGateways` the objective held again after 0.7, 0.7 and
1.9 s. The price: one refusal delays a gateway's next batch for every range of that store, by about
216 ms with 432 gateways. [index-congestion.md](index-congestion.md) has the control that replaced this one.

## Splitting by reads

A second detector samples GETs and listings, because reads have their own key distribution and
`range_write_limit` does not bind them. Maintenance reads are not sampled. With many gateways the
capacity in messages decides. The capacity for batched reads, 80,000 per second, is a choice and not a
measured limit; it is high because every further range costs its own ReadIndex rounds.

## Cells within 10% of even

`TestAddedCellsTakeAnEvenShare` has 48 busy and 96 idle ranges, adds a second cell and then a third, and
counts the keys that each cell leads. The table gives the largest difference from the mean, in two runs.

| Rule | Size within 10% after | Load from 30 s on |
| --- | --- | --- |
| Each range moves at random below 80% of the load; one range per leader and round by size | 36 to 72 s | up to 13% |
| Each leader has a quota of its cell's excess; 91%; two rounds in a row | 18 to 30 s | up to 12% |

The second rule kept moving ranges: a cell's count per second has 4.5% of noise at this scale, against a
tolerance of 9%. The rule in use sums the shortfall below 91% over rounds, and acts at 0.4. Its means over
seconds 30 to 60 were 0 to 6.9% in load and 0.2 to 5.1% in size, in three runs; one range is 6% of a cell.

Two defects were found by reading. A cell's size included the ranges that had left until a compaction
removed them; it is now the sum of the spans that the store owns. And a range below a 64th of
`range_max_bytes` never moved by size, so a cell of small ranges never shed any.

In `TestManyGatewaysSpreadOverAllCells` the first cell used to fall to 40 to 50% of its share, and now
falls to about 70%. In one of three runs the objective was missed again at 5.4 s, during the moves.
Within a cell, the busiest store still leads about 1.4 times the mean at that scale.

## Moves in an idle cluster

In simulation seeds 14245, 15211, 15232 and 15243, ranges moved between two cells about once a second without any client.
The first guess, noise in the size estimates, was wrong. A log of each decision in seed 14245 showed moves by load, of ranges with no write
and one read per second. All four seeds had a `range_write_limit` of 10, from which the threshold of a busy cell was derived: 3 requests
per second. Background jobs sent 7 to 27, to different ranges in each second. The limit now lowers the thresholds only where writes are offered.

The moves then ended, and three schedules failed in the final audit. They had 136 to 153 ranges, each of which takes up to two round trips of 70 ms,
and one attempt has 20 s. That check and the comparison of replicas now resume where they stopped, within the same limits.
