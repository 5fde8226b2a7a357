# The change feed

## The problem

A thumbnail pipeline had to learn of every upload. A poller of listings saw 30 of 500, because the keys of a day are not in time order.
The feed must be atomic with the commit, ordered per key, resumable through splits, moves and failovers, and unable to delay a PUT.

## Where events come from

| Option | Why not, or why |
| --- | --- |
| The change log of the recovery points | It is written every 2 s, permits gaps and forks, and shows a relocation like a PUT. |
| Journal rows that consumers read in the index | 373 GB per peak day on each of nine replicas, and a cursor per range. |
| Gateways report their writes | A gateway can die between its commit and its report. |
| Outbox rows for a second, then segments | Chosen. Consumers never see ranges, and the index holds only the last second. |

A prototype on release 0.4.0 compared two layouts at 10,000 PUT/s, in µs of index CPU per PUT over four runs:

| Outbox | Runs |
| --- | --- |
| None | 171, 194, 192, 174 |
| One row per command, under the range's first key | 168, 191, 179, 192 |
| One row per event, under its key | 247, 278, 322, 290 |

The first layout needs a predecessor in the first row of a split's child. It is built.

## What changed from the first design

| First design | Built | Reason |
| --- | --- | --- |
| 256 compressed blocks per segment, by key hash | One block; a cursor filters by hash | At 1,200 PUT/s a segment has 300 events, so blocks would not compress. A gap would need a copy in each. Decoding all events costs 1.9 µs each, once per gateway. |
| A header names the last segment whose trims had finished | Each header lists all untrimmed positions | One unavailable range made the successor read every segment since. Now it reads one, and retention keeps one. |
| Recovery assigns new feed IDs and sets the counters | A feed stores the incarnation and the fork version of its start | Recovery needs no step, and a fork is covered too. The ID is a time, and shifted by 20 bits it is the floor of the sequences. |
| An outbox read returns all rows | It stops at the hinted sequence | Two replicas must agree on each read. Under load, an unbounded result would differ at the first comparison. |
| Sweeps on request and every 10 minutes | Every 10 s, or 20 ms per range | It needs no request path, and still costs about 0.05 cores at any size. |
| Zstandard | S2 | The shared Zstandard encoder owns a channel, which cannot cross the tests' bubbles of virtual time. |
| Retention only shortens the erasure cycle | A request for erasure also runs twice | Deleting a segment is a later deletion than the request. With the second run removed, the test finds the key on the drives. |

Dropping the old segments at an erasure request would be quicker, but every consumer that is behind would have to list the bucket.

## Cost and latency

[A later method](performance-0.5.0.md#the-cost-of-a-feature) has replaced the former `go run ./test/measure feed`, which ran on 32 idle cores: 57 processes, 378 drives, 20 ms between sites. The latency runs from the modification time, which
precedes the commit, to the webhook.

The first version asked for hints every 200 ms. Its readers polled for the next segment at once and then every 50 ms, and checked the retention twice.
That is seven reads of the index per segment. Each run measured without the feed first:

| Load | µs per PUT without | With a webhook | Difference | Delivery p99 |
| --- | --- | --- | --- | --- |
| Main job, 1,200 PUT/s | 5,566; 5,288; 5,925 | 6,496; 5,633; 6,252 | 16.7%; 6.5%; 5.5% | 544; 513; 485 ms |
| Small objects, 15,000 PUT/s | 786; 607; 636 | 819; 676; 783 | 4.2%; 11.4%; 23.1% | 638; 657; 667 ms |

The wrong guess was that the cost is per event. At 1,200 PUT/s the index took 110 to 125 µs more per PUT, and at 15,000 only 39 to 98:
much of it is per segment, because a lone linearizable read wakes many stores.

The second version asks for hints every 250 ms. A reader first polls when the next segment is due, and checks the retention once. The two changes were measured only together,
at 1,200 PUT/s, in four windows of 7 s on each of three clusters:

| Without | With | With | Without | Difference of the means | Delivery p99 |
| --- | --- | --- | --- | --- | --- |
| 6,593 | 7,085 | 6,875 | 7,085 | 2.1% | 555, 554 ms |
| 4,940 | 5,271 | 5,083 | 5,100 | 3.1% | 614, 639 ms |
| 4,839 | 4,631 | 5,222 | 5,019 | 0.0% | 494, 526 ms |

The means meet the target of 5%, but the noise is as large as the target: the first two windows alone differ by 7.5%, 6.7% and -4.3%. The index took 310 to 510 µs more in the last window than in the first,
both without a feed. If that is an effect of stopping the feed and no drift, the means flatter it; the cause was not examined. For the same reason, the gain over the first version is not established.
What remains per segment is a stripe, a commit, two listings, and one cross-checked read of each busy range. Running the delivery on the archiver's gateway would save the reader's share.

`BenchmarkArchiver` gives 0.82 µs of CPU per event for the archiver, without the network and the segment's PUT: 0.07 cores at 80,000 PUT/s. On processes,
all gateways together took between 3 µs less and 36 µs more per small PUT, with the JSON and the POSTs. One webhook gets one POST of 1,000 events at a time, so with a round trip
of 20 ms it is limited to under 50,000 events per second. Partitions of the feed have no such limit. No run reached 80,000 PUT/s.

A consumer that is behind would read one segment per two round trips, barely faster than they are written. It therefore reads up to 64 at once.

## Checks

- Three real archivers compete on a model of the outboxes, with lost hints, unknown outcomes, and pauses that outlast the retention. Removing any of six rules fails that test; `scripts/check-mutations` lists them.
- `test/feed` compares the feed and a failing webhook with the clients' history and with the bucket's versions, under splits, moves, crashes, pauses, partitions and a site outage. It passed 16 seeds with `-load 3` (about 2,300 events and 60 ranges each), and 34 at the default load.

Real clients and repeated runs found two bugs:

- `mc watch` got `SignatureDoesNotMatch`. minio-go does not sort the values of its repeated parameter `events`, as Signature Version 4 requires. Hand-built requests had passed.
- `cursor=oldest` answered 410 if the oldest segment expired between the two reads of the request.

No Kafka broker was available. The producer ran against franz-go's `kfake` with SCRAM, and once against the mock broker of librdkafka 2.0.2, with `kcat` as the consumer.
That needed older protocol versions, because the mock's refusal of ApiVersions 5 cannot be decoded. TLS to a broker has not run.

## Left as it is

- An idle feed writes a segment and a job record every 10 s. Thousands of idle feeds would need a shared watermark.
- A full cluster stores no segment, and expires none, because the start of a feed is an object too.
