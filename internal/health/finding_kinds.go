package health

import "github.com/tristore/tristore/internal/admin/adminapi"

// findingKind is a finding without affected components.
type findingKind adminapi.Finding

// allKinds is complete once the package is initialized.
var allKinds []adminapi.Finding

func defineKind(id string, severity adminapi.Severity, summary, remedy string) findingKind {
	kind := adminapi.Finding{ID: id, Severity: severity, Summary: summary, Remedy: remedy}
	allKinds = append(allKinds, kind)
	return findingKind(kind)
}

// ListFindingKinds returns every possible finding, without affected components. It must not be modified.
func ListFindingKinds() []adminapi.Finding { return allKinds }

const critical, warning = adminapi.SeverityCritical, adminapi.SeverityWarning

// The kinds of findings. They are never modified.
var (
	controlUnavailable = defineKind("CONTROL_UNAVAILABLE", critical, "no control leader answers, so nodes, drives and capacity are unknown",
		"Restore five of the nine control voters.")
	indexUnavailable = defineKind("INDEX_UNAVAILABLE", critical, "index keys have no serving leader, and requests for them fail",
		"Restore five of the nine voters of each range. 'tristore admin ranges' lists the ranges.")
	indexLost = defineKind("INDEX_LOST", critical, "no reachable store has a replica of some index keys",
		"Start the nodes of their cell with their original index drives. Erase and remove nothing.")
	evidenceMissing = defineKind("EVIDENCE_MISSING", critical, "a quorum of voters runs, but its restarted replicas cannot prove that they are current",
		"Start more of the voters. If none can return, see 'tristore admin attest --help'.")
	replicaContradicted = defineKind("REPLICA_CONTRADICTED", critical, "replicas hold committed writes that their leader lacks",
		"Other voters were restored from copies. Keep the index drives of these nodes: they may hold the only copy of those writes.")
	deletionsSuspended = defineKind("DELETIONS_SUSPENDED", critical, "committed metadata may have been lost, so no shard is deleted",
		"Erase and remove no index drive. After a recovery, run 'tristore admin audit'; otherwise follow the runbook for a contradicted replica.")
	clusterTimeUnknown = defineKind("CLUSTER_TIME_UNKNOWN", critical, "no two sites agree on the time, and gateways without a cluster time refuse writes",
		"Synchronize the clocks of all sites.")
	clusterTimeDiffers = defineKind("CLUSTER_TIME_DIFFERS", critical, "the clocks of two sites differ from the cluster time by more than a minute; beyond 15 minutes, a wrong cluster time makes signatures fail",
		"If the clocks are right, run 'tristore admin time reset'. Otherwise synchronize them, and restart no site until then.")
	indexFull = defineKind("INDEX_FULL", critical, "index drives are full, and a range refuses PUTs, tags and delete markers once those of two voters are",
		"Enlarge the index drives, add index nodes, or delete objects, in a versioned bucket by their version IDs. If bytes are free, check the inodes with df -i.")
	noGateway    = defineKind("NO_GATEWAY", critical, "no gateway runs", "Start a node with the gateway role.")
	quorumAtRisk = defineKind("QUORUM_AT_RISK", critical, "voter sets lose their quorum with one more failure",
		"Restore the nodes that are down, or add nodes with the index and control roles to their sites.")
	dataUnreadable = defineKind("DATA_UNREADABLE", critical, "placement groups have too few shards online",
		"Bring the offline nodes and drives back; do not remove them. 'tristore admin damaged' lists the objects.")
	dataUnrecoverable = defineKind("DATA_UNRECOVERABLE", critical, "placement groups have objects in stripes that repair cannot decode",
		"'tristore admin damaged' lists the objects. Upload them again or delete them.")
	stripesUndecodable = defineKind("STRIPES_UNDECODABLE", critical, "placement groups have undecodable stripes, whose references are not yet known",
		"The collector searches the index, and then clears this or reports DATA_UNRECOVERABLE. 'tristore admin damaged' lists any affected objects now.")
	danglingEntries = defineKind("DANGLING_ENTRIES", critical, "index entries address no stored record",
		"'tristore admin audit' lists the keys. Upload them again or delete them, and repeat the audit.")
	marginExhausted = defineKind("MARGIN_EXHAUSTED", critical, "placement groups become unreadable with one more drive loss",
		"Stop nothing. Restore offline nodes, and raise repair_bytes_per_second if it is set.")
	noWritableGroup = defineKind("NO_WRITABLE_GROUP", critical, "no placement group accepts writes",
		"Restore offline nodes, free or add space, or wait for a new cluster's storage nodes to start.")

	siteUnavailable = defineKind("SITE_DARK", warning, "sites have most of their nodes down",
		"Restore the site; it is not rebuilt elsewhere. If it will not return, add its new nodes and run 'tristore admin site-lost'.")
	nodeDown = defineKind("NODE_DOWN", warning, "nodes send no heartbeats",
		"Restart them. Their drives are rebuilt after rebuild_delay, or at once after 'tristore admin remove'.")
	nodeInMaintenance = defineKind("NODE_IN_MAINTENANCE", warning, "nodes are down for maintenance",
		"Start them before their maintenance period ends. Their drives and votes are not replaced until then.")
	linkDown = defineKind("LINK_DOWN", warning, "running voters cannot reach each other; one example is listed for each pair of sites",
		"Restore the network between them. Until then, stop only what 'tristore admin safe-to-stop' approves.")
	siteSlow = defineKind("SITE_SLOW", warning, "gateways avoid a site whose link or drives are slow, and write at twice the space or more",
		"Check the bandwidth and the packet loss between the sites, and the site's drives. Gateways try the site again within 8 minutes.")
	storeFailed = defineKind("STORE_FAILED", warning, "nodes cannot use their index or control store",
		"Mount the node's own index drive. If it is broken, replace it once 'tristore admin safe-to-stop' approves the node, and keep the old one.")
	replicaDiverged = defineKind("REPLICA_DIVERGED", warning, "replicas differ from the majority and serve nothing",
		"A snapshot replaces them. Check the node's memory and index drive.")
	replicaUnverified = defineKind("REPLICA_UNVERIFIED", warning, "restarted replicas have not yet proved that they match the others",
		"Wait before you stop another node. If this persists, start the other voters.")
	voterDown = defineKind("VOTER_DOWN", warning, "voter sets have fewer than nine live voters",
		"A running voter catches up unaided. A spare in the same site replaces a dead one within minutes; add one if the site has none.")
	driveFailed = defineKind("DRIVE_FAILED", warning, "drives have failed",
		"Mount the drive again, or a new one at the same path. Keep the old drive until 'tristore admin safe-to-remove' approves it.")
	driveRejected = defineKind("DRIVE_REJECTED", warning, "drive directories are not in use",
		"Mount the right drive, or a new one. Keep the contents of this one: they may be the only copy of some data.")
	driveShared = defineKind("DRIVES_SHARE_DEVICE", warning, "drives share a device and fail together",
		"Mount each drive's own filesystem, or run 'tristore admin drain' on all but one drive of each device.")
	driveSlow = defineKind("DRIVE_SLOW", warning, "drives answer slowly", "Check the hardware; 'tristore admin drain' takes a drive out of use.")
	driveFull = defineKind("DRIVE_FULL", warning, "drives are full, and their groups take writes only without that site, at twice the space or more",
		"Add drives, or delete objects and lower quarantine_period. If bytes are free, check the inodes with df -i.")
	spaceLow        = defineKind("SPACE_LOW", warning, "sites have less than 15% of their capacity available", "Add drives to every site.")
	slotsUnassigned = defineKind("SLOTS_UNASSIGNED", warning, "placement groups have slots on failed or removed drives",
		"If this persists: add a drive to that site, end its maintenance, or restore the drives that unreadable data needs.")
	repairPending = defineKind("REPAIR_PENDING", warning, "placement groups have missing shards",
		"None while 'tristore admin progress' shows a rate.")
	sealWaiting = defineKind("SEAL_WAITING", warning, "extents are not sealed, and drains do not end, because replaced drives of down nodes may hold their last stripes",
		"Start the nodes. If they will not return, run 'tristore admin remove' on them. Reads, writes and repair continue meanwhile.")
	clockWrong = defineKind("CLOCK_WRONG", warning, "nodes' clocks differ from the cluster time by more than 5 s",
		"Synchronize their clocks, and restart no site until then. If all clocks are right, run 'tristore admin time reset'.")
	recoveryUnfinished = defineKind("RECOVERY_UNFINISHED", critical, "a metadata recovery has not finished, so PUTs or deletions of buckets fail",
		"Wait for 'tristore admin recover --confirm', or repeat it.")
	recoveryPointOld = defineKind("RECOVERY_POINT_OLD", warning, "a recovery from the data drives would lose more than the last 10 s of metadata",
		"It ends unaided after a restart or an upgrade. If it persists, restore control and a writable placement group, and read the nodes' logs.")
	scrubOverdue = defineKind("SCRUB_OVERDUE", warning, "an extent has not been scrubbed for two periods",
		"Raise scrub_bytes_per_second or scrub_period.")
	erasureOverdue = defineKind("ERASURE_OVERDUE", warning, "deleted objects may have remained on drives for longer than erasure_period",
		"Resolve the other findings first: rewrites need free space, and most need all sites. If 'tristore admin progress' shows a backlog, raise erasure_period.")
	jobFailing = defineKind("JOB_FAILING", warning, "background jobs keep failing",
		"Resolve the other findings first. The jobs are repeated unaided; the nodes' logs have all their errors.")
	workOverdue = defineKind("WORK_OVERDUE", warning, "extents have waited for a seal, repair, collection or a rewrite for longer than the settings allow",
		"Resolve the other findings first; rewrites need free space. Then read the nodes' logs, and check the links between sites.")
	rewritesWaiting = defineKind("REWRITES_WAITING", warning, "deleted objects stay in extents that have shards in the absent site, because a rewrite without it would lower their protection",
		"Restore or replace the site. 'tristore admin erase status' lists the groups whose erasure is due.")
	outageSpaceLow = defineKind("OUTAGE_SPACE_LOW", warning, "the live sites are full within a week at the write rate of the outage",
		"Add drives to both live sites, or restore the absent one.")
	rangeCannotSplit = defineKind("RANGE_CANNOT_SPLIT", warning, "index ranges are overloaded and cannot split",
		"Strictly increasing keys load one range only. Put a varying component, such as the user, before the increasing one.")
)
