# Overdue background work

## Decision

The control leader scans the extent table, 50,000 rows every 5 s, and compares the age of each state (open, unscrubbed, damaged, uncollected,
unerased) with a bound from `cluster.ComputeWorkBoundMs`. It uses neither the jobs' reports nor their work indexes. The map's header records when a
change of the settings shortened each bound, and that bound starts then.

## Problem

Four reproductions had health `ok` while work had stopped:

| Stall | Cause | Fix |
| --- | --- | --- |
| A provisional seal never became final after five of its slots were damaged and rebuilt. | The sealer counted no fence on an untrusted slot. | In the extent's own generation no drive was replaced, so every fence counts. |
| Three bit flips during a site outage made an object unreadable at a reported margin of 2. | The scrub index holds only final seals. | The scrub query also reads the index of open extents. A new index entry would have differed between replicas of two releases. |
| A scrub counted as done without one site. | It excused unresponsive drives like offline ones. | Only drives that are offline at its start and its end are excused. It records its start time, so that it satisfies no later request. |
| One partitioned gateway stopped all collection. | Its spare extents held back the collectable epoch. | In the writer. |

The former `SCRUB_OVERDUE` read the scrubber's own index, so an extent that the scrubber missed was also missing from the check. Sealing and collection had no check.

## Options

| Option | Result |
| --- | --- |
| The first entry of each work index | One seek per group, but it shares the jobs' omissions, and two indexes have no time. Not built. |
| A time in the row for each state | It survives a change of leader, but needs a new format and has no value for old rows. It would also count the time for which a drive was absent. Not built. |
| A scan, with the missing times in the leader's memory | Chosen. With 4 million rows (`BenchmarkFourPetabytes`), a group of 2,000 took 0.97 ms: 1.9 s of CPU for a pass of 400 s. |
| One time for any change of the settings | An unrelated change would hide a late erasure for 30 days, so each bound has its own. |

## Limits

- The ages of seals, repairs and collection start over with a new control leader.
- The bounds of repair and collection assume 4 MiB/s per drive. That figure is a choice, half of the default scrub rate, and not a measurement. It gives
  60 hours for a drive with 900 GB, so the alert for a repair that writes nothing stays.
- A scrub that skips an offline drive counts for one more period, also if the drive returns sooner.

## The bounds in 0.4.0

The control leader scans the extent table, at 10,000 rows per second, and reports `WORK_OVERDUE` or `ERASURE_OVERDUE` for an extent that stays in
one of these states beyond its bound. *Retries* is 30 times `collection_interval`, and at least 2 minutes. *Backlog* is the time to write the fullest drive at 4 MiB/s.

| Work | The extent is | Bound | Default |
| --- | --- | --- | --- |
| seal | open | 2 `extent_max_age` + 3 `epoch_interval` + `writer_lease` + retries | 52 minutes |
| scrub | not verified on every online drive | 2 `scrub_period` + 2 minutes | 28 days |
| repair | without a shard on an online drive | retries + backlog, at no more than a quarter of `repair_bytes_per_second` | 30 minutes + backlog |
| collection | due for a measurement, an urgent rewrite or its deletion | that of a seal + backlog | 52 minutes + backlog |
| erasure | not proved free of deleted objects | `erasure_period` | 30 days |

A bound starts over when a change of the settings shortens it. Those of seals, repairs and collection also start over when a needed drive
returns, and with a new control leader.
