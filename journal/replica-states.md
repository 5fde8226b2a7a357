# Replica states and the structure of package replication

## Decision

`replication/state.go` has one table of a replica's states, permissions and transitions. A transition outside it fails
the store. The protocols that need no I/O are in `integrity`, the stored formats in `logstore`, and the chunks of a
snapshot in `snapshot`. `Host` and `replica` consist of named components, each with its own fields.

## Problem

`replica` had 187 methods and `Host` 167. Each call site combined five flags itself to decide whether a replica may
vote, lead or serve, so the rules could be read nowhere.

## Options

| Option | Result |
| --- | --- |
| One state that replaces every flag | Rejected. The term poll, the history poll, the first comparison and a divergence are independent and outlast a stopped state, so the table would need their product. |
| Stored stopped states; running states derived from the four open checks | Chosen: 11 states. The tests enumerate the 16 combinations and the 121 pairs. |
| Only `canVote`, `canLead` and `canServe` | Too few. A polling replica answers messages without voting, and an unverified one applies entries and campaigns, but hands the leadership off. |
| Components without a pointer to their owner | Done only for `integrity`. The others share the RawNode, the log and the descriptor, so an interface would list most of the owner. |
| Snapshot admission in `snapshot` | Rejected. It reads the replica table and the tombstones, and stops replicas. |

The expectation that the package would shrink was wrong: package boundaries need constructors, accessors and imports.

## The response to each event in 0.4.0

| Event | Response |
| --- | --- |
| A leader's node dies, pauses or is cut off | Ranges with requests [elect new leaders](failover-time.md#timeouts-in-040) in about 0.25 s. Idle ranges and control do so after 1 s of silence, or after 0.4 s if its address refuses connections. |
| A leader's disk or link is slow | It hands off its groups that have requests once its latency has exceeded twice its peers' plus 60 ms for 0.5 s, and declines new ones until 5 s after that ends. |
| A leader stalls often, or its disk takes 10 ms more than twice its better peers' | The same, after about 0.5 s; control tolerates more. An idle store of its site is the preferred successor. |
| The control leader has heard fewer voters than another voter for 3 s | It hands off its leadership to that voter. |
| A node shuts down | It hands off its leaderships first. |
| A node restarts | Each replica [polls the other voters' terms](../docs/replication.md#elections) before it takes part, and is *unconfirmed* until it applies a new entry. |
| A store was rolled back | Its [witnesses](../docs/replication.md#rollback-evidence) contradict it, and it is moved to `corrupt/` and starts empty. One undetected rollback per group at a time is tolerated too. |
| A leader lacks an entry that a replica knows to be committed | The replica is [contradicted](rollback-evidence.md#contradicted-replicas). |
| A store is empty | It has a new identity. Its replicas join as learners and replace the old ones. |
| A store belongs to another cluster, node or role | It fails alone and keeps its rows. Messages, descriptors and snapshots of another cluster are ignored. See [operations.md](../docs/operations.md#a-foreign-or-unmounted-directory). |
| Another directory is mounted over an open store | The store fails within 1 s, or when it next opens, creates or removes a file. |
| A replica is told of its removal | It logs that and stops. It deletes its rows only when, for each of its keys, a quorum of the present voters report verified replicas. One suffices for a range that split off and still has this store as a member, because it then sends a snapshot. If their history conflicts with its own, it becomes contradicted. |
| A read, write, sync or compaction fails, or the directory is deleted | The store stops and acknowledges nothing more. The process continues, a spare takes the node's votes, and the store is reopened every 2 s. |
| A drive fails during the first start after an upgrade from 0.1.0, which stopped just after it installed a snapshot larger than 2 MiB | That start can hang and occupy a core. Restart the process. |
| Compactions lag by 200 sublevels of Pebble's level 0 | Writes stall until compactions catch up or the store fails. |
| Any files of a store are missing, truncated, corrupt or rolled back | If a checksum or the [ledger](../docs/replication.md#verification) fails, the store is moved to `corrupt/` and starts empty. If it lacks only its latest writes, that is a rollback. |
| An index or control replica's rows differ from the majority's | The consistency check, once per `audit_period`, marks it. It then serves nothing, also after a restart, until a snapshot has replaced its rows. |
| A replica lags by more than 64 MiB of log | It receives a snapshot. The install of one larger than 2 MiB flushes the store's memtable, while other groups continue to commit. |
| Less than the reserve is free: 2% of the drive, at least 256 MiB, at most a quarter | The store refuses snapshots and reports low space; deletes continue. |
| All nodes lose power | They restart unaided, also with one site gone. |
| Only five voters remain and one of them has restarted | The group stops until a sixth returns, or until `tristore admin attest` states that the restarted store was not rolled back. |

Voters change only by swaps inside a site, in joint consensus, after the new replicas are caught up and confirmed.

## Cost

`measure cost -rate 800` alternated `f194536` with `f01ec36`, which has this restructuring, the gapless change log and Object Lock, but no encryption. In four pairs the servers took 5,788, 3,496,
3,492 and 3,586 µs per PUT before, and 3,635, 3,560, 3,590 and 3,520 after: 1% more in the median, or 2% without the disturbed first run. Every history was checked.
