package placement

import (
	"math/rand/v2"
	"slices"

	"github.com/tristore/tristore/internal/erasure"
)

// Scenario holds the assumptions of an Estimate.
type Scenario struct {
	GroupWidth, RepackGroupWidth int // 0 selects the default
	DriveBytes                   uint64
	// FailedDriveCount drives fail in two sites while the third is unavailable.
	FailedDriveCount int
	TrialCount       int
	// RepairBytesPerSecond is what one drive can spare for repair, reading or writing. LinkBytesPerSecond is what one
	// machine's link can spare in each direction, and InterSiteBytesPerSecond one direction between two sites. Zero is unlimited for those two.
	RepairBytesPerSecond, LinkBytesPerSecond, InterSiteBytesPerSecond float64
}

// Estimate describes a topology whose drives are full of repacked extents.
type Estimate struct {
	GroupWidth, GroupCount, CellCount int
	RawBytes                          uint64
	// UsableBytes is the data that the groups hold, in equal shares, when the first drive is full.
	UsableBytes                uint64
	FormulaRisk, SimulatedRisk Risk
	// The groups that hold objects until they are repacked. Without wide groups, they are those above.
	IngestWidth, IngestGroupCount int
	IngestRisk                    Risk
	// The rebuilds of one drive, of the failed drives with all sites up and during the outage, and of a site on new drives.
	DriveRebuild, FailedDrivesRebuild, OutageRebuild, SiteRebuild Rebuild
}

// ComputeEstimate places groups on the topology as a new cluster would, and evaluates them.
func (t Topology) ComputeEstimate(scenario Scenario, random *rand.Rand) (Estimate, error) {
	if err := t.Validate(scenario.GroupWidth); err != nil {
		return Estimate{}, err
	}
	ingestWidth, width := t.ChooseGroupWidths(scenario.GroupWidth, scenario.RepackGroupWidth)
	if err := ValidateRepackWidth(width); err != nil {
		return Estimate{}, err
	}
	if !isWide(width) {
		width = ingestWidth
	}
	var drives []Drive
	var indexNodes []Node
	machines := map[MachineID]bool{}
	for _, node := range t.Nodes {
		for range node.DriveCount {
			machines[node.IdentifyMachine()] = true
			drives = append(drives, Drive{
				ID: uint64(len(drives) + 1), Machine: node.IdentifyMachine(), Site: node.Site, Rack: node.Rack,
				CapacityBytes: scenario.DriveBytes, Eligible: true,
			})
		}
		if node.Index {
			indexNodes = append(indexNodes, node)
		}
	}
	groups, err := NewLayout(drives, nil, random).CreateMissingGroups(ingestWidth, width)
	if err != nil {
		return Estimate{}, err
	}
	ingestCount := len(groups)
	if isWide(width) {
		groups = slices.DeleteFunc(groups, func(group Group) bool { return len(group.Drives) != width })
		ingestCount -= len(groups)
	}
	layout := NewLayout(drives, groups, random)
	var totalSize, maxGroupSize, maxDriveSize float64
	for _, group := range groups {
		totalSize, maxGroupSize = totalSize+group.computeSize(), max(maxGroupSize, group.computeSize())
	}
	for _, drive := range layout.drives {
		maxDriveSize = max(maxDriveSize, drive.totalSize)
	}
	// slotBytes is the content of a slot of size 1 when the first drive is full.
	slotBytes := float64(scenario.DriveBytes) / maxDriveSize
	geometry := erasure.DefaultGeometry(width)
	dataShards := geometry.DataShards()
	liveDriveCount := len(drives) * (SiteCount - 1) / SiteCount
	failedDriveCount := min(scenario.FailedDriveCount, liveDriveCount)
	model := rebuildModel{
		Scenario: scenario, geometry: geometry, driveCount: float64(len(drives)), machineCount: float64(len(machines)),
		slotsPerDrive: maxDriveSize, largestSlotBytes: slotBytes * maxGroupSize,
	}
	return Estimate{
		GroupWidth: width, GroupCount: len(groups), CellCount: len(FormCells(indexNodes, 0)),
		RawBytes: scenario.DriveBytes * uint64(len(drives)), UsableBytes: uint64(slotBytes * totalSize * float64(dataShards)),
		IngestWidth: ingestWidth, IngestGroupCount: ingestCount,
		IngestRisk:    ComputeRisk(erasure.DefaultGeometry(ingestWidth), ingestCount, liveDriveCount, failedDriveCount),
		FormulaRisk:   ComputeRisk(geometry, len(groups), liveDriveCount, failedDriveCount),
		SimulatedRisk: layout.SimulateRisk(failedDriveCount, scenario.TrialCount, random),
		DriveRebuild:  model.estimateFromTriples(1), FailedDrivesRebuild: model.estimateFromTriples(failedDriveCount),
		OutageRebuild: model.estimateInOutage(failedDriveCount), SiteRebuild: model.estimateSite(),
	}, nil
}
