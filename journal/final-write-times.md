# Final write times

## Problem

A write's time is chosen before its commit, which can stall while reads still return the predecessor. Both can then have one `Last-Modified`, and a cache gets a false 304.
Release 0.4.0 [marked such a time as provisional](bug-delayed-put-keeps-last-modified.md), and confirmed it in a second commit. That cost every replica a read of the previous row,
and every PUT of a range that had deleted an object of the current second a second commit. After several repairs of that mechanism, four tests still failed:

- a read whose confirmation was refused returned a time that later moved, and so did a copy whose response was late;
- a version that two stalled writes had hidden came back with its predecessor's date;
- a hot key repeated a date in the second in which the time reached a floor that was ahead.

A read also looped until it found a final time. With 200 ms between sites, 7 to 13% of the GETs of a key with 20 PUT/s took over 5 s or failed.

## Options

If two objects share a second, their holders send identical requests, so one of them gets a wrong answer whatever the server does. RFC 9110, section 8.8.2.2, settles this:
a date is a strong validator only if its response had a later `Date`. The server therefore needs to do nothing at a write. It must only not send a later `Date` too early.

| Option | Result |
| --- | --- |
| Repair provisional times | Each repair had left another case, because a stored time could still move. |
| A flag "shares its second" on every overwrite | Keeps the read of the previous row, and gives an ordinary object 412 for its own date forever. Not built. |
| Reads wait for proposed entries | A quorum read cannot see an entry that only the leader has. Not built. |
| The leader closes each second by a timer | Up to two commits per PUT in a range with less than one PUT per second, and idle ranges would need timers. Not built. |
| **The reader closes the second** | Chosen. |

## Design

A read returns the range's time floor from the snapshot of its row. A floor beyond the row's second proves that no later write gets that second. Otherwise, if the second ended
at least 250 ms before the request, the gateway commits `ADVANCE_TIME` and reads once more. A stalled write is before that entry in the log, and is read, or after it, and is raised.
In every other case, and if either step fails within 2 s, the response has `Date` equal to `Last-Modified`, which promises nothing.

| Detail | Why |
| --- | --- |
| 250 ms of delay | Writes close the seconds of a busy range. In a prototype at 500 PUT/s no read needed a commit. Without the delay 33 did, and the GET p99.9 doubled. |
| Only responses with `Last-Modified` close | Copy sources, tags and write conditions publish no date. Listings do, but closing each range of a page would be unbounded, so they promise nothing. |
| `ADVANCE_TIME` affects no quorum read | A floor that is too low is safe, and an entry that stalls would otherwise block every read of its range. The gateway knows the floor from its own commit. |
| The leader's time is a field of the mutation | The leader used to rewrite the row. The state machine could then not know that the time was raised, and could not store it for a repeated attempt. |
| A gateway without the cluster time closes nothing | Its clock would move the floor. |
| `Date` ignores a `Last-Modified` that is over a minute ahead | SDKs correct their signing time by `Date`. For the same reason `Date` is the present time, and not that of the request's start, once the second is closed. |
| The proposer still looks up the previous row | It reports the released bytes to the collector. No result depends on that, and the eight other replicas read nothing. |

During an upgrade, gateways of this release set no provisional marks. They close a second with a `CONFIRM_TIME` that matches no version, which old stores apply. An old store reports no
floor. Closing on each of its reads would add a commit to every GET, and an old `Date` on each would misdirect SDKs, so those responses have the present `Date` and no promise.

## Measurements

The README's main job on real processes: `dev --site-rtt 20ms`, and `bench --rate 200 --duration 10s` with a checked history. The cluster and the client shared four cores of a busy machine, and the binaries alternated.
Mutations are the sum of `tristore_index_admitted_mutations_total`, so they include the job's DELETEs, about 0.03 per PUT. The new binary also has the cross-checks of reads.

| | 0.4.0 | Final times |
| --- | --- | --- |
| Index mutations per PUT | 1.23, 1.13, 1.38 | 1.03, 1.03, 1.03 |
| PUT p50, ms | 97, 83, 99 | 83, 79, 81 |
| PUT p99, ms | 223, 190, 207 | 182, 178, 182 |
| GET p99, ms | 81, 69, 73 | 79, 71, 71 |

With 200 ms between sites and 20 PUT/s on one key, none of 1,160 GETs in two runs failed, and their p99 was 1.38 s.

A cluster of real 0.4.0 processes was upgraded site by site under overwrites and deletions of versions, with one site rolled back in between. No replica reported a divergence.
Three or five of its nine nodes were then paused repeatedly for up to 2.5 s, at cluster versions 5 and 6. In 2,846 reads no object had two dates, and all 117 responses 304 to a closed date were right.

## Costs

- The first read of an idle range's last second takes a commit and a second read.
- While such a range commits nothing, each of those reads waits 2 s, and has an old `Date`. aws-sdk-go-v2 signed its next request with that time, and a retry did not hide it as first assumed:
  a HEAD's 403 has no error code, so the application got `Forbidden`, in two of two runs on real processes. Such a response now has `Age`, for which that SDK ignores `Date`. An SDK without that rule still follows it.
  Omitting `Date` would be wrong, because a cache then adds its own. [A later fix](bug-stale-date-without-commits.md) replaced `Age` with a refusal.
- One case is weaker than in 0.4.0. A client reads A within A's second, B starts in that second and stalls, and nobody reads meanwhile. B then shares A's date, as it always did without a stall.
  That client's response had `Date` equal to `Last-Modified`.
- While a floor is ahead of the time, all writes of its range share one date, and no response promises otherwise.
- A date in `If-Range` never matches. The server cannot know whether the client's date was strong, and a wrong match joins the bytes of two objects.

## Tests

`TestClosedDatesIdentifyObjectsThroughStallsSplitsAndPartitions` checks the promise on the headers of a random history. `TestReadDuringAStalledPutReturnsNoDateThatThePutShares` and
`TestReadRaisesADelayedPutAtALeaderWithoutClusterTime` cover both orders in the log, and `TestReadsOfAnOftenOverwrittenKeyAreBoundedBetweenDistantSites` the loop.
With 200 ms between sites, the bound of that test detected the previous loop in one run of five, and in none with more writes. With 400 ms it did in six of six, with reads of 7 to 10 s.
nginx replaces `Date` by default: `TestNginxForwardsTheDateOfTheGateway` fails without `proxy_pass_header Date`.
