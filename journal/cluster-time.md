# Cluster time

## Problem

Every node used its own wall clock. Two tests showed the result. An overwrite through a gateway that was a minute behind
got an older `Last-Modified`, so `If-Modified-Since` gave 304 for changed content. A storage node that was eight days ahead
aborted an upload that was seconds old. The control leader's clock alone also ended quarantines, and a gateway with a wrong
clock refused every signature.

## The source of time

Only the last option was built. The others were rejected by argument, so they have no numbers.

| Option | Outcome |
| --- | --- |
| The control leader's clock | Still one clock. |
| A hybrid logical clock, or a stored maximum | One fast clock moves the time forever. |
| The median of all nodes | A site with most of the nodes decides, and a site's nodes often share one NTP server. |
| The median of the sites' medians | Chosen. It lies between the clocks of two sites. |

- With a site down, the two remaining votes have no median. The current cluster time, carried by the monotonic clock, takes
  the third vote. The time then follows a correction of both sites and ignores a jump of one.
- The first version took the lower of a site's two middle clocks. Two slow clocks in each of two sites, a third of the
  nodes, then moved the time and made every gateway refuse signatures. The current time now breaks that tie too.
- After a total power loss with a site down there is no current time either. The two sites must then agree within a minute.
  Otherwise the time is unknown: gateways are unready, uploads get `SlowDown`, and no quarantine starts or ends.
- A leader that resumes after a pause reads queued heartbeats, in which all clocks seem to be behind by the length of the
  pause. A heartbeat therefore also carries its sender's cluster time, and one that is 500 ms old is no sample.
- A response bounds the time to an interval of one round trip. A node moves its clock only as far as that interval requires.
  Taking the midpoint each time would add the jitter of every heartbeat.

In virtual time, with 20 ms between sites, every node stays within 100 ms of the true time while any one site is 400 days
ahead or behind, and follows a jump of all clocks within 3 s (`test/correctness/clock/cluster_time_test.go`).

## Signatures

The skew check and the expiry of presigned URLs and forms use the cluster time. With the local clock, a slow gateway would
accept expired URLs, and a fast one would refuse every request. The `Date` header had to follow, because SDKs correct their
own clocks from it.

## Last-Modified

A right clock is not enough: a gateway reads the time before its commit, which can be delayed past a later write.

| Option | Outcome |
| --- | --- |
| The maximum with the previous row | All nine replicas would read a row for each PUT, where only the proposer does. A deletion forgets the time. |
| One second after the previous row | The same costs, and a key that is written twice a second moves into the future. |
| A floor per range, in milliseconds | Gateways differ by milliseconds, so most rows would be decoded and encoded again on each replica. |
| A floor per range, in seconds | Chosen. `Last-Modified` has whole seconds. The floor is written about once a second, and only a commit that crosses a second is encoded again. |

- The floor applies only to commands that carry `modified_ms`. A command of an earlier release, which some replicas applied
  before the upgrade and others after it, therefore gives the same rows everywhere.
- If two sites were far ahead, a floor that never falls would keep their time. It falls for a mutation that is a minute
  older and has a higher epoch than every earlier write. A commit that was delayed for a minute can satisfy that only if
  every write that overtook it used extents of an older epoch.
- Two writes within one second have the same `Last-Modified`, as in Amazon S3. Clients expect 304 when the dates are equal.

## A copy onto itself

The copy now commits only if the row still has the version that it read. The ETag is too weak for that, and so is the
version ID alone: a concurrent copy that replaces the metadata keeps both, and its change would be lost. The row therefore
also has a random metadata version. `If-Unmodified-Since` on a write uses the same condition.
