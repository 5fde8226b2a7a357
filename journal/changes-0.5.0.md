# The changes of 0.5.0 in detail

The [changelog](../CHANGELOG.md#050) has what a user notices. This is the list that was kept during the work. Changes marked † need cluster version 6.

## Changed behavior

- `admin ranges --json` lists each split once, with the first range that descends from it.
- † A write commits in [one round trip between sites](../internal/replication/doc.go) from every site, and a late read of the index is hedged. CompleteMultipartUpload takes one to three round trips, not up to five. Concurrent DeleteObjects requests wait for memory instead of getting `SlowDown`.
- Commands that shorten a protective period, force an erasure or accept data loss need the [admin certificate](../docs/security.md#the-admin-certificate). Run such scripts without `$TRISTORE_ACCESS_KEY`, beside `admin.crt` and `admin.key`.
- For a new cluster, `init` writes `s3-key.json` for S3 clients, and the root key has no S3 access. Existing keys, and that of `dev`, keep their rights.
- † `keys revoke --created-since` also revokes every key that a stolen one may have created. `keys create --admin-only` creates an administrator's key without S3 access.
- After an outage of two or three sites, service resumes unaided when all three are back, or if two kept running. Otherwise it [waits for `tristore admin attest`](../docs/operations.md#a-group-waits-for-an-attestation), and health prints the whole command.
  That includes a site that restarts while another is down, and a cold start that lacks two of a group's nine voters. Such a restart could serve the old state of a site that was restored from snapshots.
- A store no longer depends on its `LOCK` file, or on the birth times of files. Deleting that file, or moving all stores by copying, needs no attestation. A restore of the whole cluster from file copies therefore [goes unnoticed](../docs/raft.md#restores-that-no-witness-finds), like one from snapshots.
- A write takes one commit, and its [`Last-Modified`](../docs/s3-compatibility.md#last-modified) is final. As in RFC 9110, a date identifies a version only if it was read with a later `Date`; that holds once every node runs this release. A date in `If-Range` never matches, and an `If-Modified-Since` in the future matches only the object's own date.
- † The [cluster time](../docs/operations.md#cluster-time) never steps back by itself, so a restart with clocks that are behind revives no expired presigned URL. After clocks that were ahead are corrected,
  health shows `CLUSTER_TIME_DIFFERS` until you run the new `tristore admin time reset`. A restart of all nodes can take up to 4 s longer.
- † If the log has [two histories](../docs/recovery.md#two-histories), `recover` lists them, and `--history` selects one. It no longer infers the last one, and cannot mix them. Every group writes a checkpoint at the upgrade.
- `undelete` restores the object that a key had at `--time`, names the keys that were written since, and exits with 2 if it leaves out a later write. `--latest` restores the last object, as before.
- `attest --accept-data-loss` refuses copies of the index from before cluster version 5 if the data drives have a later state, because it could not repair all their rows.
- An empty PUT writes to the data drives, so that `recover` can list it if it is lost. Like any other PUT, it gets `SlowDown` in a full cluster.
- A range refuses PUTs from its second full index drive on. It used to let four such followers exhaust their reserves.
- † A rebuild that finds no free space deletes the files of moved slots before `quarantine_period` ends, once their successors are verified.
- One large download is faster: by a quarter, and three times for an object of small parts with 20 ms between sites.
- † New extents avoid the storage machines that gateways find slow.
- `deploy/haproxy.cfg` can [lift its limit on the rate of a download](../docs/deployment.md#load-balancers).
- A node lowers `GOMAXPROCS` while its load is low, so `go_sched_gomaxprocs_threads` varies. The variable is now an upper limit.
- A spare replaces the only absent voter of a set after 5 minutes instead of 20 s, so a reboot copies no index store. † A voter that returns later keeps its store until the spare has half of it, and the spare copies from its own site.
- `plan`, `capacity` and health report how many days of writes fit without a site. `REWRITES_WAITING` and `OUTAGE_SPACE_LOW` are new findings.
- In a site outage, the missing shards of both live sites share one decode, which sends about a third more between them. After the first one, a listing of shard files reads a few hundred inodes.
- † Every storage node takes part in repacking, re-encoding and erasure, and no backlog of one delays the others. On a saturated link they keep the rate that their deadlines need, up to 4 MiB/s per node.
- Client connections get at most a third of the file descriptors of the process.
- `init` refuses a file that renames the site of a node whose certificate this release has issued.
- Gateways log each change of a bucket's versioning state or lifecycle rules, and the address in `X-Forwarded-For`.

## Fixed: lost data

- `undelete --overwrite` left out versions, and exited with 0, if their bucket had been created again and had the same keys. It now fails, and `--to BUCKET` restores them into another bucket.
- `undelete --overwrite` skipped a null version that had been overwritten while versioning was suspended, or deleted before a later one. It now returns under a version ID.
- † A bit that flipped in the memory of an index or control leader could corrupt a write on all replicas. Writes now carry their sender's checksum.
- † An index replica with a wrong row served it until the next audit, and as the leader acknowledged conditional writes that were then lost. A second replica now [confirms each result](../internal/replication/doc.go).
- The stores of a virtual machine that resumed from a snapshot of its memory counted as current.
- † The change log stopped while control was unavailable, after a change of a range's leader, a failed write or the failure of a site. It now [continues](../internal/maintenance/backup/doc.go).
- † A recovery restored keys without their data after a full cluster had freed space that its change log could not record. It now repeats those deletions, and lists the keys.
- † A quarantined extent with an undecodable stripe was not scrubbed. Its rebuild never ended, which blocked drains and kept `REPAIR_PENDING` raised. Its deletion also waited for the pause between searches of the index.

## Fixed: wrong answers

- † A read or a copy could report a `Last-Modified` that later moved by a second.
- † Date conditions took a version that had become current again for unmodified.
- `x-amz-expiration` followed the previous lifecycle rules until a gateway's next heartbeat.
- A 304 ignored `response-cache-control` and `response-expires`, so a cache could keep a private response for as long as the stored headers allow.
- `undelete` returned a version that an earlier `undelete` had restored after `--time`, in place of the object of that time.
- `${filename}` in a form kept a Windows path.

## Fixed

- A site that is restored from copies taken during the move of a range is no longer proved by the voters of the other cell.
- † With a link between two sites down, health in those sites reported `INDEX_UNAVAILABLE` in place of `LINK_DOWN`, and `admin ranges` showed serving ranges as leaderless. Health could also report `QUORUM_AT_RISK` for a moment.
- `admin buckets`, `status`, `growth` and the dashboard stated unknown or outdated values as facts. They omitted the extents that await re-encoding, and a hot prefix that spans several ranges.

## Fixed: service and background work

- An index leader with saturated links sometimes accepted over two seconds of backlog. With five or six voters left, split votes sometimes delayed a failover by up to a second.
- For up to a few seconds after a partition, a gateway that was ready could refuse GETs with `drives_unavailable`. They now wait for the drives.
- † From about 20,000 index ranges on, abandoned uploads did not expire, and from about 36,000 on, changes of versioning failed. Stores now answer for [many ranges at once](../docs/scaling.md#a-bucket-with-many-ranges), and a failing expiry raises `JOB_FAILING`.
- † Lifecycle rules, the expiry of uploads and the audit ran on nine storage nodes, and `admin audit` on one. The index nodes now run them for the ranges that they lead, and resume after a restart. Their log lines and metrics move to those nodes. During the upgrade, a range that 0.4.0 leads may wait for them.
- `undelete` read every checkpoint, the plan of `recover` was quadratic in the ranges, and the manifests of a large index exceeded the memory of control's leader. The purge of a store with many files took hours. `tristore plan` now sizes the metadata.
- During the deletion of a bucket with thousands of ranges, each request for it visited all of them, and failed after 10 s.
- A rebuild reads 2 bytes per byte in place of 17 to 84, and is [about ten times as fast](../docs/performance.md#rebuilds). It sends 2 bytes between sites in place of 1. † The lowest margin goes first at every drive and link.
- † Background work takes the bandwidth that clients leave between sites. A site's rebuild stayed at a minimum rate, and re-encoding made PUTs fail on narrow links. The new `rebuild_deadline` sets the minimum for rebuilds, and `plan` gives the links that they need.
- † The backfill of a skipped shard no longer reads its whole file.
- The first machine of a replacement site received most of its slots, and an empty drive all slots of the drive that it replaced.
- [While a site was down](../docs/site-outage.md), ranges did not move between cells, added drives stayed empty, `drain` was refused, and extents from the outage were neither compacted nor erased.
- † The guards let no machine stop in an outage. `maintenance` now hands its votes to a spare, seals the older open extents, and waits for both.
- After a burst that overloaded the links between sites, no PUT succeeded for minutes.
- A site behind a slow link delayed every PUT by seconds. Gateways now [avoid it](../docs/flow-control.md#slow-sites), and health shows `SITE_SLOW`.
- Storage machines that stall often but briefly delay fewer requests, and large objects and background work [yield to small objects](../internal/flow/doc.go) on every link.
- Reads of an often overwritten key took seconds, or got `SlowDown`, while the index was slow.
- An index range behind saturated links could stop committing for minutes. It now refuses the excess, and recovers within seconds.
- An index leader that is starved of CPU, or has a slow drive, hands off after about 0.5 s. Replicas that return catch up at a limited rate while clients are active.
- A high but constant commit latency, such as 350 ms between sites, made gateways refuse writes with `range_overloaded`, and commits that timed out in a queue did not.
- † Drives executed reads that their gateway had abandoned, which prolonged an overload.
- A popular cached object hid an overload of the drives.
- A shortage of file descriptors failed stores and drives.
- A power loss during the start that followed a killed process could make an intact index or control store count as corrupt.
- Lowering `max_concurrent_moves` did not stop the moves that had started, and the setting held back the move of a rebuild from a full drive.
- † Removing a version restarted the noncurrent age of the one before it, so overlapping lifecycle rules left due versions.
- A range move or a replaced voter copied the wrong rows of the leader. All replicas of a range are now compared after a snapshot.

## Fixed: clients and deployment

- Certificates, private keys and `root-key.json` that an editor had saved with a byte order mark were refused.
- CreateBucket stores its `Tags`, a lifecycle configuration can have 1,000 rules, and a change of the current version's tags returns its version ID.
- Through nginx, a PUT that signed `Expect` got 403. With the [new locations](../docs/deployment.md#load-balancers), a stopped gateway fails no read.
- journald dropped lines of a mass deletion. Install the new `deploy/tristore.service`, and replace `RequiresMountsFor`, with which one dead drive stops a node, by [mount options](../docs/deployment.md#3-start-the-nodes).
- The new `deploy/alerts.yml` and [scrape intervals](../docs/monitoring.md#alerts) report a lost site in about a minute, in place of 140 s.
- An invalid node name with a range was reported as an error of `rack`.
