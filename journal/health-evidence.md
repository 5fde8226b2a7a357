# Health from evidence

## Problem

Health and the guards counted a voter if its node sent heartbeats, and listed the ranges that some store
knew. Tests in `test/correctness` show the consequences:

- While refills were slow, `safe-to-stop` approved replacing index drives until four replicas were left.
- With all nine stores of a cell emptied, no store knew its ranges, so nothing was reported: health was `ok`.
- `remove` looked only at the current drives of sealed extents, not at quorums or former drives.

## Options

| Option | Outcome |
| --- | --- |
| Add follower states to the list of ranges | Not built. That list has a row per replica: 90,000 per cell of 10,000 ranges, for every status. |
| Put the states in control's heartbeats | Not built. The evidence would be a second old, and absent when control is down. |
| Send each follower's readiness to its leader | Not built. It changes the Raft messages, and an idle follower would have to wake its leader. |
| Ask every store, and join the leaders' and the followers' reports | Chosen. No replica wakes. |

Leaders aggregate by replica set. The coverage of the key space does not aggregate by merging spans, because
adjacent ranges have different leaders. Each range therefore contributes `hash(start) - hash(end)`, and the
sum over a complete tiling is a constant. Only if the sum is wrong or a replica is not ready does a second
round list ranges; later rounds ask only for the keys still in doubt. Four repetitions within 1.75 s keep
a split or an election from appearing as an outage.

`go test ./internal/replication -run '^$' -bench BenchmarkReport`, for the nine stores of a cell with
10,000 idle ranges, three runs on a 32-core AMD EPYC with a load average of 20:

| Round | Bytes, all nine stores | Time, all nine stores in sequence |
| --- | --- | --- |
| Totals | 1,449 | 37 to 42 ms |
| Every range | 271,442 | 38 to 42 ms |

The digest saves bytes, not time: a store spends about 4 ms either way, to visit its 10,000 replicas.
The control leader asks every 5 s, which is 0.1% of a core on each store. A survey of 1,000 nodes was not measured.

## Guards

- **Open extents.** Control knows neither their geometry nor their skipped slots. The guards take the
  worst stripe that the durability rule admits; a test compares this with an exhaustive search at width 12.
  The status keeps the fully written figure, since it would otherwise always show the worst case.
- **Former drives** may lack a shard, so they never count in favor of an approval, and always against their
  own removal. In the status they raise a negative margin to zero.
- **Offline hardware** that is not a target used to count for a removal. It may be dead too, so it no longer does.
- **Concurrent approvals.** The package comment claimed that a change was checked against the map version
  that it came from, but control compares only the changed entities. Without the header in each guarded
  change, concurrent requests put more than one site into maintenance.
- **Delay of the map.** A stopped storage node is up in the map for 5 s, so a guard pings every node.

## Wrong guesses

**The ping covered nodes, but not their drives, and that lost data.** An emptied drive stays active in the map until its node's
next directory check and heartbeat. In simulation seed 12366, `safe-to-stop` approved ten drives in turn within 0.65 s, the
operator emptied each, and one group lost six slots. A scripted test got approvals for 12 of 12 drives. A node now examines
its directories before it answers the ping, and only the drives that it names count. Sending its current reports would not suffice:
an idle drive's report is up to 2 s old.

Hiding `VOTER_DOWN` for nodes in maintenance failed an existing test, rightly: the voters are absent.
The finding stays, and only its alert is suppressed.

The first version counted a node that was shutting down, since its stores still answered. The simulation's
health oracle rejected that in 2 of 80 schedules. Such a node is about to vanish, so it is now no voter and fails the ping.

## Guards, findings and bucket usage in 0.4.0

### Bucket usage

`tristore admin buckets` counts each bucket's objects, noncurrent versions and parts of incomplete multipart uploads, in the bytes that clients sent.

The command, like an open dashboard, makes each index store scan the ranges that it leads and that have changed, at up to 100,000 rows per second. It waits for one second, and then shows the latest measurements. `AGE` is that of the oldest one that may be outdated. A bucket is `incomplete` until each of its ranges has been measured: a store that leads 500 million objects needs at least 83 minutes for its first pass, which continues after the command has returned. A restart discards a store's measurements.

### Guards

| Command | Refused unless |
| --- | --- |
| `safe-to-stop`, `maintenance` | Reads and writes would continue, and every object and voter set would survive one more failure. |
| `drain` | Every slot and vote has a destination, no site is [dark](../docs/operations.md#what-happens-without-an-operator), and every range has a leader. |
| `remove`, `site-lost` | Running targets hold nothing, and the hardware that is online now can read every object and form every quorum without the targets. `--accept-data-loss` waives the second condition. |
| `safe-to-remove` | `remove` would lose nothing, and the targets have no slot, no replica, and no former drive of a slot that awaits its rebuild. |

- A voter is **live** if its leader reports that very store as caught up, and the store reports its replica as confirmed and verified. A running node with an empty index drive is not.
- A drive counts only if its node finds it in its directory during the request.
- Missing evidence is a refusal: every guard needs the control leader, and while a range has no leader, any index node may be one of its voters.
- An open extent counts as the weakest stripe that could have been acknowledged. With a site down, no further drive of its group is safe to stop.
- `safe-to-stop` reserves nothing. `maintenance` does: its nodes count as stopped until it ends, also for concurrent requests.

### What happens without an operator

| Event | Reaction |
| --- | --- |
| A node is silent for `node_down_timeout` (5 s) | It is down. New extents avoid its drives. |
| ... for `voter_replacement_delay` (20 s) | Spares in its site take its control vote and its membership of an index cell. |
| ... for `rebuild_delay` (15 min) | Its slots are rebuilt on other drives of its site. If it returns, rebalancing fills it again. |
| A drive fails, disappears or is emptied | Its slots are rebuilt at once, lowest margin first. |
| An index drive fails | Spares take the node's votes at once. |
| More than half of a site's nodes are down | The site is dark. Nothing of it is rebuilt, and writes use two-site codes. The delays start again when it returns. |
| Drives or nodes are added | Slots move to them, then new groups are created. Index nodes form a new cell when every site has three to spare beyond its reserve of one, plus one per 16. |

The delays also start again when the control leader changes. A slot is not taken from an absent drive while that drive's return could make unreadable data readable. A drive whose slot was taken is still read if a stripe needs it. While it is absent, such a stripe counts as unavailable and not as lost, and an open extent may wait for it: remove a node that will not return.

### Findings

| ID | Severity | Meaning |
| --- | --- | --- |
| `CONTROL_UNAVAILABLE` | critical | No control leader answers, so nodes, drives and capacity are reported as unknown. Gateways serve from their cached maps until their allocated extents are used up. |
| `INDEX_UNAVAILABLE` | critical | Some keys had no serving leader for about 2 s. |
| `INDEX_LOST` | critical | No reachable store has a replica of some keys. If their drives are lost, see [Recovery](../docs/recovery.md). |
| `EVIDENCE_MISSING` | critical | Five voters run but cannot prove that they are current; see [Five voters left](../docs/operations.md#five-voters-left) and [A restored index directory](../docs/operations.md#a-restored-index-directory). |
| `REPLICA_CONTRADICTED`, `DELETIONS_SUSPENDED` | critical | A leader lacks committed writes; see [A contradicted replica](../docs/operations.md#a-contradicted-replica). A [recovery](../docs/recovery.md) also suspends deletions. |
| `INDEX_FULL` | critical | Only the reserve of bytes or inodes of an index drive is free. Its store gives up the leadership of active ranges. A range refuses PUTs with `index_full` unless five of its live voters have space. |
| `CLUSTER_TIME_UNKNOWN` | critical | The clocks of the sites disagree. |
| `NO_GATEWAY` | critical | Every gateway is down. |
| `QUORUM_AT_RISK` | critical | A voter set has at most five live voters. |
| `DATA_UNREADABLE` | critical | A group has too few shards online, on its current and its former drives together. |
| `DATA_UNRECOVERABLE` | critical | Repair found a stripe that it cannot decode. |
| `DANGLING_ENTRIES` | critical | An audit found index entries without stored bytes. It lasts until an audit of those keys is clean. |
| `MARGIN_EXHAUSTED` | critical | One more drive loss makes objects unreadable, or they depend on former drives. |
| `NO_WRITABLE_GROUP` | critical | Every PUT gets `SlowDown`. |
| `SITE_DARK` | warning | It says whether reads and writes continue, and stands for the site's nodes, voters and missing shards. |
| `NODE_DOWN`, `NODE_IN_MAINTENANCE` | warning | A node is silent, or a new control leader has not heard from it. |
| `VOTER_DOWN` | warning | A voter set has six to eight live voters. |
| `REPLICA_UNVERIFIED`, `REPLICA_DIVERGED` | warning | A restarted replica awaits its check, or has failed it and awaits a snapshot. |
| `CLOCK_WRONG` | warning | A node's clock is more than 5 s from the cluster time. |
| `DRIVES_SHARE_DEVICE` | warning | Drives of one machine are on one device. A development cluster does not report this. |
| `STORE_FAILED` | warning | A node's index or control store is broken, unmounted or from another cluster. |
| `DRIVE_FAILED`, `DRIVE_SLOW`, `DRIVE_FULL` | warning | As its node reports. |
| `DRIVE_REJECTED` | warning | A directory is unmounted, from another cluster or site, or a copy of an online drive. |
| `SPACE_LOW` | warning | A site has less than 15% available. |
| `SLOTS_UNASSIGNED` | warning | Slots of failed drives have no replacement yet. |
| `REPAIR_PENDING` | warning | Shards are missing and queued for repair. |
| `SEAL_WAITING` | warning | [Seals wait](../docs/architecture.md#sealing) for down nodes whose slots were replaced. Start or `remove` those nodes. |
| `RECOVERY_POINT_OLD` | warning | A metadata recovery would lose more than 10 s of writes. |
| `KEY_FILE_WRONG` | warning | A node's [key file](../docs/operations.md#master-key) lacks the active key. A gateway that started with it refuses requests. |
| `MASTER_KEY_LOST` | critical | A recovery with `--discard-unreadable-keys` has given up the objects of a master key. |
| `ENCRYPTION_INACTIVE` | warning | An upgraded cluster has no [master key](../docs/operations.md#master-key) yet, and stores objects in clear text. |
| `MASTER_KEY_PENDING` | warning | A new master key waits for these nodes. |
| `ERASURE_OVERDUE` | warning | Deleted objects may have [remained](../docs/erasing.md) for longer than `erasure_period`. |
| `WORK_OVERDUE` | warning | Extents were not sealed, scrubbed, repaired or collected [in time](overdue-work.md#the-bounds-in-040). |
| `RANGE_CANNOT_SPLIT` | warning | A range is overloaded, and a split would not help. |
