# Commit order and garbage collection

## Problem

A PUT writes shards and an index row, and can crash between them. Whichever goes first, the leftover
must be harmless and reclaimable, and reclaiming must not race a gateway that was only paused.

## Options for the order

| Option | Inter-site round trips | Index writes per PUT | Verdict |
| --- | --- | --- | --- |
| Intent row, data, commit row | 3 | 2 | Makes orphans easy to find, but doubles the load on the one hot range. Not built. |
| Data and row in parallel | 1 | 1, plus cleanup | A row can exist without data, so LIST and GET must check the data or a second write must confirm it. Not built. |
| Data, then row | 2 | 1 | Chosen. |

Measured with 20 ms between sites, the chosen order gives a PUT p50 of 77 ms at 1,000 PUT/s on one
machine and 69 ms on 12 machines at 600 PUT/s, against an objective of 250 ms. The round trip that the
parallel order saves is not needed. Two thirds of commits pay a third round trip, from the gateway to a
leader in another site.

## Finding orphans without an intent row

Stripes carry a directory of their records, so the collector goes from the data to the index. It judges
each extent once after its seal. That costs one batched index read per PUT, and no write.

A grace period would fail for a gateway that is paused for longer. Instead, a range refuses commits
below its epoch floor, and the collector accepts "unreferenced" only from a snapshot whose floor is above
the extent's epoch. The snapshot returns its floor, so the proof does not depend on the order of calls,
or on a split between them.

The first plan raised the floor on every range that owns a key of the extent. But a referenced record
needs no proof. The collector reads first, and raises the floor only for the keys that look unreferenced.
An extent without failed or overwritten PUTs therefore causes no Raft write at all.

## Finding garbage without scanning 25 billion objects

| Option | Verdict |
| --- | --- |
| Replicated per-range counters of released bytes per extent | Exact, but adds a row write to each overwrite and delete on nine replicas, and needs a rule for splits. Not built. |
| The commit result lists the released bytes, and the gateway reports them to control in batches | Chosen. A hint only decides when to look. One that a crash loses delays reclamation until the extent's next audit. |

## The audit schedule

A cursor in control would make the audit resumable, but needs a command and an owner. Instead each range
is due at a phase of the audit period that its ID determines, on one of nine nodes. A restart loses at
most the ranges that were due while the node was down, until the next period. At 25 billion keys and 30
days, each of the nine reads about 1,100 keys per second (computed, not measured).

## Evidence

- `TestGatewayPausedUntilItsExtentIsDeletedCannotCommit`: the gateway is paused before its commit and cut
  off until its lease ends and the drives are empty. Its commit then fails with `ErrBelowEpochFloor`.
- `go test ./test/objects -run Crashes -crashes 1000`: 1,000 power losses at 15 points of PUT, sealing and
  collection. Every acknowledged object read back, no entry dangled, and after deleting everything no
  shard file remained (218 s). The three points inside a rewrite received only 7 of the crashes.
- The first version of that test armed one random point at a time and waited for it. It took 3.5 s per
  crash, mostly idle. Arming a random half of the points, except those that have had twice their share,
  takes 0.2 s.
