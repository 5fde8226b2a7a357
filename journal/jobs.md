# The system bucket, destinations and jobs

Feeds, notifications, replication and inventories all need three things that the cluster lacked: durable state that is too large or changes too
often for control, the secret of an outside endpoint, and a worker that survives the loss of its gateway.

## The system bucket has a reserved ID and no entry in the map

The alternative was an ordinary bucket with a flag. About 40 places iterate over the map's buckets or find one by name, and each would have needed
the flag; a missed one shows the bucket to clients. It would also need a creation step that survives a recovery. With the ID 2⁶³ outside the map,
an omission hides the bucket. One place had to learn of it: a metadata recovery restores every bucket ID that has index rows and no entry, and
would have published the system bucket as `recovered-9223372036854775808`.

Its writes skip the gateway's admission. They do not use the space reserve, so a full cluster stores no progress, and a task cannot move.
Its keys share the last index range with the newest bucket until that range splits.

## A destination is an access key row

A secret must be wrapped in control's log, its store and the recovery extents, be withheld from storage nodes, and be wrapped again when an upgraded
cluster gets its master key. Access key rows have all of that, and a second kind of entity would have repeated all of it.
The risk is that a webhook's receiver knows the secret, so the row must never authenticate: it has `admin_only` without `admin`, which both APIs
already refused. `keys revoke --created-since` now also removes the destinations that a stolen key added.

## Jobs follow from the map

The first design stored jobs as objects, let every gateway look for unclaimed tasks, and split tasks at run time. With 400 gateways that polls
the system bucket all the time, and it needs a second source of truth beside the bucket's configuration. Here a provider derives the jobs from the map,
and hashing assigns each task a primary and a standby, so a gateway without a task sends nothing. The task count is fixed when a job is
configured. Spans with equal counts of ranges replace splitting; a bucket with one range is therefore scanned by one task.

- The incarnation is part of each record's key. That restarts every job after a recovery, with no code in the jobs.
- A write of a record whose outcome is unknown makes the next conditional write fail. Each attempt has a random claim ID, and a gateway that finds its own continues.
- Status comes from the gateways' memory, not from the records, because a control node need not be a gateway, and because a task that cannot store its record must still report that.
- Wrong guess: that counters stay exact, since they are stored with the state. A save can fall between a count and the state that follows it, which a test showed in 1 of 50 runs. They are documented as approximate.

Not built: a rate limit per job. Concurrency per task is the only bound.
