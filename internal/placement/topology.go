package placement

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tristore/tristore/internal/erasure"
)

const (
	// SiteCount is the number of sites of every cluster.
	SiteCount = erasure.SiteCount
	// VotersPerSite is the number of members that a voter set has in each site.
	VotersPerSite = 3
	// VoterCount is the size of a voter set.
	VoterCount = SiteCount * VotersPerSite
	// GroupsPerDrive is the target for the mean number of placement groups that use one drive.
	GroupsPerDrive = 8
)

// Group widths: the total shard counts of the 6+6, 12+12 and 18+18 codes.
const (
	NarrowWidth = 12
	MediumWidth = 24
	WideWidth   = 36
)

// The smallest drive counts per site for which MediumWidth and WideWidth are the default.
const (
	mediumWidthMinimumDrives = 48
	wideWidthMinimumDrives   = 120
)

// ErrInvalidTopology is wrapped by every error of Topology.Validate.
var ErrInvalidTopology = errors.New("the topology cannot survive the loss of one site plus one drive")

// Node describes one process.
type Node struct {
	ID      uint32
	Name    string
	Site    int    // 0 to SiteCount-1
	Rack    string // may be empty; scoped to the site
	Machine string // empty if the node has a machine of its own

	Gateway, Index, Control bool
	DriveCount              int // data drives
}

// MachineID is equal for the nodes of one machine.
type MachineID struct {
	site   int
	name   string
	nodeID uint32
}

// IdentifyMachine returns the machine of the node.
func (n Node) IdentifyMachine() MachineID {
	if n.Machine == "" {
		return MachineID{nodeID: n.ID}
	}
	return MachineID{site: n.Site, name: n.Machine}
}

// Topology describes the nodes of a cluster.
type Topology struct {
	SiteNames [SiteCount]string // used in messages only
	Nodes     []Node
}

// siteInventory counts the resources of one site.
type siteInventory struct {
	gateways, indexNodes, controlNodes, storageMachines, drives int
}

func (t Topology) countResources() [SiteCount]siteInventory {
	var sites [SiteCount]siteInventory
	countedMachines := map[MachineID]bool{}
	for _, node := range t.Nodes {
		if !isValidSite(node.Site) {
			continue
		}
		site := &sites[node.Site]
		site.drives += node.DriveCount
		if machine := node.IdentifyMachine(); node.DriveCount > 0 && !countedMachines[machine] {
			countedMachines[machine] = true
			site.storageMachines++
		}
		if node.Gateway {
			site.gateways++
		}
		if node.Index {
			site.indexNodes++
		}
		if node.Control {
			site.controlNodes++
		}
	}
	return sites
}

func isValidSite(site int) bool { return site >= 0 && site < SiteCount }

// DefaultGroupWidth returns the widest code for which every site has enough drives, and one
// machine per shard. It is at least NarrowWidth.
func (t Topology) DefaultGroupWidth() int {
	width := WideWidth
	for _, site := range t.countResources() {
		switch {
		case site.drives < mediumWidthMinimumDrives || site.storageMachines < MediumWidth/SiteCount:
			width = NarrowWidth
		case site.drives < wideWidthMinimumDrives || site.storageMachines < WideWidth/SiteCount:
			width = min(width, MediumWidth)
		}
	}
	return width
}

// ValidateGroupWidth returns an error unless width is one of the three supported widths.
func ValidateGroupWidth(width int) error {
	if !slices.Contains([]int{NarrowWidth, MediumWidth, WideWidth}, width) {
		return fmt.Errorf("group width is %d, expected %d (6+6), %d (12+12) or %d (18+18)",
			width, NarrowWidth, MediumWidth, WideWidth)
	}
	return nil
}

// Validate returns an error that lists every reason why data or metadata placed on the topology
// would not survive, or not be served after, the loss of one site plus one drive. A groupWidth of
// 0 selects DefaultGroupWidth.
func (t Topology) Validate(groupWidth int) error {
	if groupWidth == 0 {
		groupWidth = t.DefaultGroupWidth()
	}
	if err := ValidateGroupWidth(groupWidth); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidTopology, err)
	}
	var reasons []error
	addReason := func(format string, arguments ...any) {
		reasons = append(reasons, fmt.Errorf("  - "+format, arguments...))
	}
	namesByID := make(map[uint32]string, len(t.Nodes))
	for _, node := range t.Nodes {
		if !isValidSite(node.Site) {
			addReason("node %q has site index %d, expected 0 to %d", node.Name, node.Site, SiteCount-1)
		}
		if otherName, exists := namesByID[node.ID]; exists {
			addReason("nodes %q and %q have the same ID %d; rename one of them", otherName, node.Name, node.ID)
		}
		namesByID[node.ID] = node.Name
	}
	gatewaySiteCount := 0
	for index, site := range t.countResources() {
		name := t.SiteNames[index]
		if shardsPerSite := groupWidth / SiteCount; site.drives < shardsPerSite {
			addReason("site %q has %d data drives; the %d+%d code stores %d shards per site, each on its own drive",
				name, site.drives, groupWidth/2, groupWidth/2, shardsPerSite)
		}
		if site.indexNodes < VotersPerSite {
			addReason("site %q has %d nodes with the index role; the index needs %d per site to keep a quorum",
				name, site.indexNodes, VotersPerSite)
		}
		if site.controlNodes < VotersPerSite {
			addReason("site %q has %d nodes with the control role; the control group needs %d per site to keep a quorum",
				name, site.controlNodes, VotersPerSite)
		}
		if site.gateways > 0 {
			gatewaySiteCount++
		}
	}
	if gatewaySiteCount < 2 {
		addReason("%d sites have a node with the gateway role; reads during a site outage need gateways in at least 2", gatewaySiteCount)
	}
	if len(reasons) > 0 {
		return fmt.Errorf("%w:\n%w", ErrInvalidTopology, errors.Join(reasons...))
	}
	return nil
}
