// Package admin serves the operator API that package adminapi defines. It stores nothing: every
// answer comes from control, the index, the drives and the gateways, so any control node can give it.
// The other nodes answer as far as the rights of their roles reach.
//
// Invariants:
//  1. The caller authenticates requests before Handler sees them.
//  2. A secret key leaves the cluster once, in the response that creates it.
//  3. A change of the topology commits only if no other one has committed since its guard approved it.
//  4. Whatever shortens a period that protects data, forces an erasure, accepts data loss, resets the cluster time or
//     grants the bypass of governance retention needs the admin certificate.
//
// # Finding a control node
//
// The commands call the first control node in the cluster file whose admin listener answers, with the root key
// from the security directory. To use another administrator's key, set TRISTORE_ACCESS_KEY and
// TRISTORE_SECRET_KEY; with them and --endpoint URL, no file is needed. If no node has reached control since its
// start, status and health exit with 3 and name the remedy. Every command takes --json.
//
// # Commands
//
// A TARGET is a site, SITE/RACK, a node, NODE:PATH of a drive, or a drive ID.
//
// Command, and purpose:
//   - status: Health, the weakest object's margin, quorums, sites, capacity, client and repair throughput. In
//     JSON, converged means healthy with no background change pending.
//   - health: The findings, with remedies.
//   - nodes, drives: Inventory, votes, slots and usage.
//   - capacity: Bytes by live objects and their repacking backlog, padding, garbage, parity, quarantine, open
//     extents and incomplete multipart uploads (the first 1,000), and the writes that fit without a site.
//   - buckets: Objects and bytes of each bucket; see Bucket usage.
//   - progress: Backlog, rate and ETA of repair and moves; scrub age; extents by margin. The figures include
//     running rebuilds and copies, so they can fall back when one fails.
//   - scrub [--wait]: Scrub every sealed or quarantined extent now.
//   - ranges [--hot N] [--splits]: Index ranges, their load, why one cannot split, and the split history. The
//     state is serving, leaderless, or lost for keys without a reachable replica.
//   - split BUCKET KEY...: Split the index at keys, such as 2027/01/09/{2,4,6,8}.
//   - locate BUCKET KEY: An object's range and shard files.
//   - verify BUCKET KEY: Check every shard block and the end-to-end checksums of an object, and queue repairs.
//   - damaged: Unreadable objects, versions and incomplete uploads, up to 10,000. It scans the index if an extent
//     is damaged. It fails if control has no leader, or if a range or online drives do not answer its reads.
//   - audit: Scan the whole index for dangling entries, by the extent table. An interrupted audit resumes if it is
//     repeated within a day. It also counts the extents that may be undecodable, whose keys damaged lists.
//   - settings [NAME=VALUE...]: Show or change run-time settings, such as repair_bytes_per_second=50MB.
//   - safe-to-stop TARGET...: Whether the targets can stop; see Guards.
//   - maintenance TARGET... --for 2h: Defer rebuilding and voter replacement for nodes, for at most 168 h. --for 0
//     ends it. A drive that has been replaced is rebuilt anyway. It prepares the stop if necessary.
//   - drain TARGET... [--dry-run]: Move slots and votes away. A drain that cannot complete lists its obstacles and
//     does not start.
//   - safe-to-remove TARGET...: What the targets still hold.
//   - remove TARGET...: Give up hardware that is drained, failed or down.
//   - activate TARGET... [--restore-certificate]: Cancel a drain, or take removed hardware back. A removed node
//     needs a new certificate, or the flag.
//   - growth: Bytes that the drives added to the cluster file will receive.
//   - site-lost SITE --confirm: remove for every node of a site that is down.
//   - attest NODE... --confirm [--without-witnesses] [--accept-data-loss]: See A group waits for an attestation
//     and A restored index directory.
//   - recover --confirm, recover --release: Restore lost metadata from the data drives.
//   - undelete BUCKET --time T [--prefix P] [--dry-run] [--overwrite] [--latest]: Copy back deleted objects.
//   - erase start, erase status [--wait]: Erase deleted objects now, and list what remains.
//   - time reset [--force]: Set the cluster time to that of the nodes' clocks.
//   - keys list, create, rotate, revoke, scope: See "Access keys" in docs/access.md.
//   - trace: Live S3 requests; see docs/monitoring.md.
//   - master-key create, rotate, verify: See "Encryption" in docs/security.md.
//   - diagnostics: Status, nodes, ranges and settings as one JSON document. It has no secrets; it has the keys at
//     range boundaries.
//
// Every request for a change is in the audit log.
//
// The margin is 4 for a healthy 6+6 extent, 2 with a site down. Drives that share a device count as one. Control
// learns which shards a writer skipped when the extent is sealed, so an open extent counts as fully written; its
// acknowledged objects always survive a site plus one drive.
//
// # Bucket usage
//
// tristore admin buckets counts each bucket's objects, noncurrent versions, delete markers and parts of incomplete
// multipart uploads, in the bytes that clients sent.
//
// The command, like an open dashboard, makes each index store scan the ranges that it leads and that have changed,
// at up to 100,000 rows per second. It waits for one second, and then shows the latest measurements. AGE is that
// of the oldest one that may be outdated. A bucket is incomplete until each of its ranges has been measured: a
// store that leads 500 million objects needs at least 83 minutes for its first pass, which continues after the
// command has returned. A restart discards a store's measurements, and so does a change of a range whose
// measurement is older than about ten passes.
//
// # Guards
//
// Command, and refused unless:
//
//   - safe-to-stop, maintenance: Reads and writes would continue, and every object and voter set would survive one
//     more failure.
//
//   - drain: Every slot and vote has a destination, no target is in a dark site, and every range has a leader.
//
//   - remove, site-lost: Running targets hold nothing, and the hardware that is online now can read every object
//     and form every quorum without the targets. --accept-data-loss waives the second condition.
//
//   - safe-to-remove: remove would lose nothing, and the targets have no slot, no replica, and no former drive of
//     a slot that awaits its rebuild.
//
//   - A voter is live if its leader reports that very store as caught up, and the store reports its replica as
//     confirmed and verified. A running node with an empty index drive is not.
//
//   - A drive counts only if its node finds it in its directory during the request.
//
//   - A slow drive does not count toward the writes that must continue.
//
//   - Missing evidence is a refusal: every guard needs the control leader, and while a range has no leader, any
//     index node may be one of its voters.
//
//   - A slot with a damaged block counts as missing in the whole extent, but its other blocks may be needed. While
//     such slots could make an object unreadable, no stop is safe: wait for repair, or delete the objects that
//     damaged lists.
//
//   - No stop is safe if it leaves two voters running that cannot reach each other, or a cell with fewer than five
//     live voters that have free space.
//
//   - An open extent counts as the weakest stripe that could have been acknowledged. One that was open when a site
//     went down makes every stop in its group unsafe until it is sealed.
//
//   - If that makes the stop safe, maintenance first seals those extents and hands the targets' votes to spares,
//     and waits. A spare receives the whole index store, and the target becomes the next spare. safe-to-stop
//     changes nothing, so it refuses every voter in an outage.
//
//   - safe-to-stop reserves nothing. maintenance does: its nodes count as stopped until it ends, also for
//     concurrent requests, and no drain or balancing moves a slot to them.
//
// # Removing a node
//
// Removal withdraws the node's certificate: within a few seconds every node refuses it, and it answers clients
// with 503. Stop it and delete it from the cluster file. Until then, tristore admin withholds its key from that
// node as long as a control node that knows of the removal answers. Redundancy never drops during a drain. For a
// machine that is dead, remove alone starts the rebuild without waiting for rebuild_delay.
//
// # A full cluster
//
// Once every placement group has a full drive, PUTs omit that site, at 2.4 to 4 bytes per byte until it has space
// again. They get SlowDown once every group has full drives in two sites, which can happen while other drives have
// space. Reads, deletes, repair and the change log continue in the reserve: 5% of each drive, at most 2 GiB. Add
// drives, or delete objects.
//
// Rebalancing follows the bytes of each slot. For an hour after a slot has lost 2.5% of the mean drive's load, it
// moves a slot only if that also evens out the sizes of the drives' groups, as it does for added drives.
//
// With the default settings, an extent with at least compaction_garbage_percent (30) of garbage releases that
// space after about a day. Less garbage stays, unless an erasure needs a rewrite. To get the former within
// minutes:
//
// Collection waits for every older extent to be sealed, which is why extent_max_age matters, and starts about
// three epoch_intervals (90 s) after that. The quarantine is the only protection against a wrong deletion, so
// restore its period. Lower compaction_garbage_percent for garbage that remains, and abandoned_upload_age for
// incomplete multipart uploads.
//
// Compaction copies the live objects of an extent into the reserve before it releases the extent, so available
// falls before it rises. It needs a group whose drives are all online, apart from those of a dark site. If the
// reserve holds none of the extents that are being compacted, garbage stops shrinking. Then add drives, or delete
// all objects that were uploaded in some period: an extent without live objects needs no copy.
//
// The change log also grows into the reserve, by at least 12 KB/s for each busy store, and can exhaust it within
// days. It then stops, and health shows RECOVERY_POINT_OLD. Compaction stops too, but an extent without live
// objects is still deleted.
//
// # The admin listener
//
//   - Path: /metrics/targets. Credentials: none. Answer: Every admin_address, for Prometheus, with the labels
//     __meta_tristore_node, _site and _rack.
//   - Path: /waiting-nodes. Credentials: none. Answer: The nodes that wait for an attestation, while the node has
//     no cluster map; 409 otherwise.
//   - Path: /readyz. Credentials: none. Answer: 200 once the node has opened its drives and has registered its
//     address in a cluster that has an index and placement groups; 503 with the reason before that, during a
//     shutdown, and on a gateway that is cut off.
//
// The listener keeps at most 2,048 connections open, or an eighth of the limit on file descriptors; further ones
// wait. A request must arrive within 10 s.
package admin
