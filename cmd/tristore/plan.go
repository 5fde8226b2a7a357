package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"

	"github.com/spf13/cobra"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/placement"
)

const (
	// defaultFailedFraction of the drives in two sites is 150 of 6,000.
	defaultFailedFraction    = 0.025
	maxPlannedDrives         = 30_000
	maxPlannedTrials         = 10_000_000
	maxPlannedBytesPerSecond = 1e12
)

type planFlags struct {
	configPath                                string
	nodesPerSite, drivesPerNode, racksPerSite int
	putRate                                   float64
	settings                                  *clusterpb.Settings
	linkRate, interSiteRate                   config.Size
	driveSize, repairRate, objectSize         config.Size
	scenario                                  placement.Scenario
	storedSize                                config.Size
	seed                                      uint64
	printJSON                                 bool
}

type planReport struct {
	Code                 string  `json:"code"`
	GroupCount           int     `json:"group_count"`
	CellCount            int     `json:"index_cell_count"`
	RawBytes             uint64  `json:"raw_bytes"`
	UsableBytes          uint64  `json:"usable_bytes"`
	Margin               int     `json:"drive_losses"`
	OutageMargin         int     `json:"drive_losses_after_a_site"`
	FailedDriveCount     int     `json:"failed_drive_count"`
	TrialCount           int     `json:"trial_count"`
	SimulatedProbability float64 `json:"simulated_probability"`
	FormulaProbability   float64 `json:"formula_probability"`
	UnreadableFraction   float64 `json:"formula_unreadable_fraction"`
	rebuildPlan
	PaddingBytes      uint64  `json:"padding_bytes"`
	ParityBytes       uint64  `json:"parity_bytes"`
	IngestCode        string  `json:"ingest_code"`
	IngestGroupCount  int     `json:"ingest_group_count"`
	IngestProbability float64 `json:"ingest_formula_probability"`
	// The object bytes that are not yet repacked, and the drive bytes that ingest extents occupy until their quarantine ends.
	RepackBacklogBytes uint64 `json:"repack_backlog_bytes"`
	IngestShardBytes   uint64 `json:"ingest_shard_bytes"`
	twoSiteEstimate
	metadataPlan
}

func newPlanCommand() *cobra.Command {
	values := planFlags{settings: cluster.DefaultSettings()}
	command := &cobra.Command{
		Use: "plan", Short: "Estimate the code, capacity, outage risk and rebuild time of a topology", Args: cobra.NoArgs,
		Long: `Estimate the code, capacity, outage risk and rebuild time of a topology.

It places groups with the code that a cluster uses. The risk is the probability that any object is
unreadable when one site is down and random drives of the other two fail before any repair.
Rebuild times are extrapolated lower bounds for full drives.`,
		Example: "  tristore plan --nodes-per-site 334 --drives-per-node 9 --drive-size 1TB\n  tristore plan --config cluster.toml --drive-size 16TB",
		RunE: func(command *cobra.Command, _ []string) error {
			report, err := values.computeReport(command.Flags().Changed("failed-drives"))
			if err != nil {
				return err
			}
			if values.printJSON {
				return writeJSON(command.OutOrStdout(), report)
			}
			printPlan(command.OutOrStdout(), report)
			return nil
		},
	}
	flags := command.Flags()
	flags.StringVar(&values.configPath, "config", "", "cluster `file` that describes the topology")
	flags.IntVar(&values.nodesPerSite, "nodes-per-site", 4, "machines per site, each with all roles; use --config for fewer index nodes")
	flags.IntVar(&values.drivesPerNode, "drives-per-node", 3, "data drives per machine")
	flags.IntVar(&values.racksPerSite, "racks-per-site", 1, "racks per site")
	flags.TextVar(&values.driveSize, "drive-size", config.Size(1<<40), "`size` of each drive")
	flags.TextVar(&values.repairRate, "repair-rate", config.Size(48<<20), "`bytes` per second that one drive can spare for repair")
	flags.TextVar(&values.linkRate, "repair-link-rate", config.Size(0), "`bytes` per second that one machine's link can spare for repair; 0 is unlimited")
	flags.TextVar(&values.interSiteRate, "repair-inter-site-rate", config.Size(0), "`bytes` per second that each direction between two sites can spare for repair; 0 is unlimited")
	flags.IntVar(&values.scenario.GroupWidth, "group-width", 0, "12, 24 or 36; 0 selects the default")
	flags.IntVar(&values.scenario.RepackGroupWidth, "repack-group-width", 0, "63, 96 or 144, or the group width for no wide groups; 0 selects the default")
	flags.TextVar(&values.objectSize, "object-size", config.Size(160_000), "mean `size` of an object")
	flags.Float64Var(&values.putRate, "put-rate", 0, "mean PUTs per second of a day, for the repacking backlog and the days of writes without a site")
	flags.TextVar(&values.storedSize, "stored", config.Size(0), "`size` of the stored objects, for the space in a site outage and for the metadata, which is otherwise that of a full cluster")
	flags.IntVar(&values.scenario.FailedDriveCount, "failed-drives", 0, "drives that fail during the outage (default 2.5% of the other two sites, rounded up)")
	flags.IntVar(&values.scenario.TrialCount, "trials", 100_000, "Monte Carlo trials")
	flags.Uint64Var(&values.seed, "seed", 1, "seed of the placement and of the trials")
	flags.BoolVar(&values.printJSON, "json", false, "print JSON")
	for _, name := range []string{"nodes-per-site", "drives-per-node", "racks-per-site"} {
		command.MarkFlagsMutuallyExclusive("config", name)
	}
	return command
}

func (f *planFlags) computeReport(hasFailedDriveCount bool) (planReport, error) {
	topology, err := f.buildTopology()
	if err != nil {
		return planReport{}, err
	}
	scenario := f.scenario
	scenario.DriveBytes, scenario.RepairBytesPerSecond = uint64(f.driveSize), float64(f.repairRate)
	scenario.LinkBytesPerSecond, scenario.InterSiteBytesPerSecond = float64(f.linkRate), float64(f.interSiteRate)
	if !hasFailedDriveCount {
		driveCount := 0
		for _, node := range topology.Nodes {
			driveCount += node.DriveCount
		}
		scenario.FailedDriveCount = int(math.Ceil(defaultFailedFraction * float64(driveCount*2/placement.SiteCount)))
	}
	if f.driveSize == 0 || f.repairRate == 0 || scenario.FailedDriveCount < 0 || scenario.TrialCount < 1 || scenario.TrialCount > maxPlannedTrials {
		return planReport{}, fmt.Errorf("expected a positive --drive-size and --repair-rate, non-negative --failed-drives, and --trials from 1 to %d", maxPlannedTrials)
	}
	if f.objectSize == 0 || !(f.putRate >= 0 && f.putRate*float64(f.objectSize) <= maxPlannedBytesPerSecond) {
		return planReport{}, errors.New("expected a positive --object-size, and a --put-rate from 0 to 1 TB per second")
	}
	estimate, err := topology.ComputeEstimate(scenario, rand.New(rand.NewPCG(f.seed, 0)))
	if err != nil {
		return planReport{}, err
	}
	geometry := erasure.DefaultGeometry(estimate.GroupWidth)
	ingestGeometry := erasure.DefaultGeometry(estimate.IngestWidth)
	packedRatio, _ := format.EstimateExpansion(geometry, uint64(f.objectSize))
	_, ingestRatio := format.EstimateExpansion(ingestGeometry, uint64(f.objectSize))
	shardBytes := float64(estimate.UsableBytes) * float64(geometry.Width()) / float64(geometry.DataShards())
	objectBytes := uint64(shardBytes / packedRatio)
	if uint64(f.storedSize) > objectBytes {
		return planReport{}, fmt.Errorf("--stored is %s, expected at most the usable capacity of %s", formatBytes(uint64(f.storedSize)), formatBytes(objectBytes))
	}
	bytesPerMs := f.putRate * float64(f.objectSize) / 1000
	return planReport{
		twoSiteEstimate: f.estimateTwoSiteWrites(estimate.IngestWidth, float64(objectBytes-uint64(f.storedSize))*packedRatio),
		metadataPlan:    newMetadataPlan(cmp.Or(uint64(f.storedSize), objectBytes), uint64(f.objectSize), estimate.CellCount, f.settings),
		PaddingBytes:    estimate.UsableBytes - objectBytes, ParityBytes: uint64(shardBytes) - estimate.UsableBytes,
		IngestCode: ingestGeometry.String(), IngestGroupCount: estimate.IngestGroupCount, IngestProbability: estimate.IngestRisk.AnyUnreadable,
		RepackBacklogBytes: uint64(bytesPerMs * float64(2*f.settings.RepackAgeMs)),
		IngestShardBytes:   uint64(bytesPerMs * ingestRatio * float64(2*f.settings.RepackAgeMs+f.settings.QuarantinePeriodMs)),
		Code:               geometry.String(), Margin: geometry.Margin(geometry.Slots()), GroupCount: estimate.GroupCount, CellCount: estimate.CellCount,
		RawBytes: estimate.RawBytes, UsableBytes: objectBytes, OutageMargin: geometry.OutageMargin(),
		FailedDriveCount: scenario.FailedDriveCount, TrialCount: scenario.TrialCount, SimulatedProbability: estimate.SimulatedRisk.AnyUnreadable,
		FormulaProbability: estimate.FormulaRisk.AnyUnreadable, UnreadableFraction: estimate.FormulaRisk.UnreadableFraction,
		rebuildPlan: newRebuildPlan(estimate, cluster.Duration(f.settings.RebuildDeadlineMs)),
	}, nil
}

// buildTopology also takes the settings from the cluster file, unless a flag overrides them.
func (f *planFlags) buildTopology() (placement.Topology, error) {
	if f.configPath != "" {
		file, err := config.Load(f.configPath)
		if err != nil {
			return placement.Topology{}, err
		}
		f.settings, err = file.BuildSettings()
		f.scenario.GroupWidth = cmp.Or(f.scenario.GroupWidth, int(f.settings.GetGroupWidth()))
		f.scenario.RepackGroupWidth = cmp.Or(f.scenario.RepackGroupWidth, int(f.settings.GetRepackGroupWidth()))
		return file.BuildTopology(), err
	}
	if min(f.nodesPerSite, f.drivesPerNode, f.racksPerSite) < 1 || f.nodesPerSite > maxPlannedDrives/placement.SiteCount/f.drivesPerNode {
		return placement.Topology{}, fmt.Errorf("expected positive --nodes-per-site, --drives-per-node and --racks-per-site, and at most %d drives", maxPlannedDrives)
	}
	topology := placement.Topology{SiteNames: [placement.SiteCount]string{"1", "2", "3"}}
	for index := range f.nodesPerSite * placement.SiteCount {
		topology.Nodes = append(topology.Nodes, placement.Node{
			ID: uint32(index + 1), Name: fmt.Sprint(index), Site: index % placement.SiteCount, Rack: fmt.Sprint(index / placement.SiteCount % f.racksPerSite),
			Gateway: true, Index: true, Control: true, DriveCount: f.drivesPerNode,
		})
	}
	return topology, nil
}

func printPlan(output io.Writer, report planReport) {
	fields := newTable(output)
	fields.addField("Code", "%s in %d placement groups", report.Code, report.GroupCount)
	if report.IngestCode != report.Code {
		fields.addField("  Until repacked", "%s in %d placement groups", report.IngestCode, report.IngestGroupCount)
	}
	fields.addField("Index cells", "%d", report.CellCount)
	fields.addField("Capacity", "%s usable of %s raw, before reserves", formatBytes(report.UsableBytes), formatBytes(report.RawBytes))
	fields.addField("  Overhead", "%s of parity, %s of padding and checksums", formatBytes(report.ParityBytes), formatBytes(report.PaddingBytes))
	if report.RepackBacklogBytes > 0 {
		fields.addField("  Repacking backlog", "up to %s; with the quarantine it occupies %s raw", formatBytes(report.RepackBacklogBytes), formatBytes(report.IngestShardBytes))
	}
	fields.addField("  With a site down", "%s", report.describeTwoSiteWrites())
	fields.addField("Tolerates", "any %d drives, or any site and any %d more drives, once fully written", report.Margin, report.OutageMargin)
	fields.addField("Scenario", "one site is down and %d random drives of the others fail at once", report.FailedDriveCount)
	fields.addField("  Any object unreadable", "%.3g%% in %d trials; %.3g%% by formula", 100*report.SimulatedProbability, report.TrialCount, 100*report.FormulaProbability)
	if report.IngestCode != report.Code {
		fields.addField("  Any not yet repacked", "%.3g%% by formula", 100*report.IngestProbability)
	}
	fields.addField("  Expected share of objects", "%.2g", report.UnreadableFraction)
	report.addRebuildFields(fields)
	report.addMetadataFields(fields)
	fields.flush()
}
