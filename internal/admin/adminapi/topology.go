package adminapi

import "time"

// NodeList holds every node, ordered by site and name.
type NodeList struct {
	Nodes []Node `json:"nodes"`
	// Cached is set if no control leader answered. Every node is then Unknown.
	Cached bool `json:"cached"`
}

// Node describes one process.
type Node struct {
	Name    string   `json:"name"`
	Site    string   `json:"site"`
	Rack    string   `json:"rack"`
	Address string   `json:"address"`
	Roles   []string `json:"roles"`
	// AdminAddress is empty on a node without an admin listener.
	AdminAddress string `json:"admin_address,omitempty"`
	// Release and NewestVersion describe the binary that the node last reported, if any.
	Release       string `json:"release,omitempty"`
	NewestVersion uint32 `json:"newest_version,omitempty"`
	// State is "active", "draining" or "removed".
	State string `json:"state"`
	Up    bool   `json:"up"`
	// Unknown is set, and Up is not, if no control leader answered or the leader has yet to hear from the node.
	Unknown          bool      `json:"unknown"`
	DownSince        time.Time `json:"down_since,omitzero"`
	MaintenanceUntil time.Time `json:"maintenance_until,omitzero"`
	ControlVoter     bool      `json:"control_voter"`
	Cell             uint32    `json:"cell,omitempty"`
	StoreFailure     string    `json:"store_failure,omitempty"`
	Drives           []Drive   `json:"drives"`
}

// Drive describes one data drive.
type Drive struct {
	ID   string `json:"id"`
	Path string `json:"path"`
	// State is "active", "draining", "failed", "removed", or "rejected" for a directory that the node
	// reports and control has not accepted.
	State          string `json:"state"`
	Online         bool   `json:"online"`
	Full           bool   `json:"full"`
	Slow           bool   `json:"slow"`
	Failure        string `json:"failure,omitempty"`
	SlotCount      int    `json:"slot_count"`
	CapacityBytes  uint64 `json:"capacity_bytes"`
	AvailableBytes uint64 `json:"available_bytes"`
	ShardBytes     uint64 `json:"shard_bytes"`
}

// TargetRequest names hardware. A target is a site, a node, NODE:PATH or a drive ID.
type TargetRequest struct {
	Targets []string `json:"targets"`
}

// SafetyResult answers whether targets can be stopped or removed.
type SafetyResult struct {
	Safe    bool     `json:"safe"`
	Reasons []string `json:"reasons"`
}

// StopPreparation answers one step toward a safe stop of targets. Repeat the request while steps are pending.
// If none is, and the stop is not safe, the request has changed nothing.
type StopPreparation struct {
	SafetyResult
	PendingSteps []string `json:"pending_steps"`
}

// MaintenanceRequest defers the replacement of the targets' drives and voters. Zero seconds end it.
// It is refused unless the targets are safe to stop.
type MaintenanceRequest struct {
	Targets []string `json:"targets"`
	Seconds float64  `json:"seconds"`
}

// DrainRequest moves all slots and voters away from targets.
type DrainRequest struct {
	Targets []string `json:"targets"`
	DryRun  bool     `json:"dry_run"`
}

// DrainResponse is the work that a drain has left. A drain with blocking reasons is not started.
type DrainResponse struct {
	Started         bool     `json:"started"`
	SlotCount       int      `json:"slot_count"`
	Bytes           uint64   `json:"bytes"`
	VoterCount      int      `json:"voter_count"`
	BlockingReasons []string `json:"obstacles"`
}

// ActivateRequest cancels a drain or a removal. A removed node then needs a new certificate.
type ActivateRequest struct {
	Targets []string `json:"targets"`
	// RestoreCertificate instead accepts again the certificate that each node had at its removal.
	RestoreCertificate bool `json:"restore_certificate,omitempty"`
}

// RemoveRequest gives up targets that are drained or offline. Their slots are rebuilt at once.
type RemoveRequest struct {
	Targets []string `json:"targets"`
	// AcceptDataLoss allows it even if some objects could only be read with the targets.
	AcceptDataLoss bool `json:"accept_data_loss"`
}

// SiteLostRequest removes every node of a site that is down.
type SiteLostRequest struct {
	Site           string `json:"site"`
	AcceptDataLoss bool   `json:"accept_data_loss"`
}

// Change lists the nodes and drives that a request changed.
type Change struct {
	Changed []string `json:"changed"`
}

// Settings are run-time settings by name, in the syntax of the cluster file.
type Settings struct {
	Values map[string]string `json:"values"`
}
