package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/config"
)

func newNodesCommand(flags *adminFlags) *cobra.Command {
	return adminAction[adminapi.NodeList]{
		fetch: fetchEndpoint(adminapi.ListNodes),
		print: func(output io.Writer, list adminapi.NodeList) {
			rows := newTable(output, "NODE", "SITE", "ADDRESS", "STATE", "ROLES", "RELEASE", "VOTES IN", "DRIVES", "NOTE")
			for _, node := range list.Nodes {
				var votes, notes []string
				if node.ControlVoter {
					votes = append(votes, "control")
				}
				if node.Cell != 0 {
					votes = append(votes, fmt.Sprint("cell ", node.Cell))
				}
				if node.Unknown {
					notes = append(notes, "liveness unknown")
				} else if !node.Up {
					notes = append(notes, "down since "+node.DownSince.Format(time.RFC3339))
				}
				if !node.MaintenanceUntil.IsZero() {
					notes = append(notes, "maintenance until "+node.MaintenanceUntil.Format(time.RFC3339))
				}
				if node.StoreFailure != "" {
					notes = append(notes, node.StoreFailure)
				}
				rows.addRow(node.Name, node.Site, node.Address, node.State, strings.Join(node.Roles, ","), cmp.Or(node.Release, unknownText),
					cmp.Or(strings.Join(votes, ", "), "-"), len(node.Drives), strings.Join(notes, "; "))
			}
			rows.flush()
			printCacheNotice(output, list)
		},
	}.attach(flags, &cobra.Command{Use: "nodes", Short: "List the nodes"})
}

func printCacheNotice(output io.Writer, list adminapi.NodeList) {
	if list.Cached {
		fmt.Fprintln(output, "\nNo control leader answers. This is the last known inventory; which nodes run is unknown.")
	}
}

func newDrivesCommand(flags *adminFlags) *cobra.Command {
	return adminAction[adminapi.NodeList]{
		fetch: fetchEndpoint(adminapi.ListNodes),
		print: func(output io.Writer, list adminapi.NodeList) {
			rows := newTable(output, "DRIVE", "ID", "STATE", "SLOTS", "SHARDS", "AVAILABLE", "CAPACITY", "NOTE")
			for _, node := range list.Nodes {
				for _, drive := range node.Drives {
					shards := unknownText
					available := unknownText
					if node.Up {
						shards = formatBytes(drive.ShardBytes)
						available = formatBytes(drive.AvailableBytes)
					}
					rows.addRow(node.Name+":"+drive.Path, drive.ID, drive.State, drive.SlotCount,
						shards, available, formatBytes(drive.CapacityBytes), describeDriveCondition(node, drive))
				}
			}
			rows.flush()
			printCacheNotice(output, list)
		},
	}.attach(flags, &cobra.Command{Use: "drives", Short: "List the data drives"})
}

func describeDriveCondition(node adminapi.Node, drive adminapi.Drive) string {
	switch {
	case node.Unknown:
		return "liveness unknown"
	case !node.Up:
		return "node is down"
	case drive.Failure == "" && drive.Full:
		return "full"
	case drive.Failure == "" && drive.Slow:
		return "slow"
	default:
		return drive.Failure
	}
}

// siteGrowth is the effect on one site of the drives that only the cluster file has.
type siteGrowth struct {
	Site            string `json:"site"`
	DriveCount      int    `json:"drive_count"`
	AddedDriveCount int    `json:"added_drive_count"`
	MovedBytes      uint64 `json:"moved_bytes"`
}

func newGrowthCommand(flags *adminFlags) *cobra.Command {
	return adminAction[[]siteGrowth]{
		fetch: func(ctx context.Context, client *adminapi.Client, _ []string) ([]siteGrowth, error) {
			cluster, err := config.Load(flags.configPath)
			if err != nil {
				return nil, err
			}
			list, err := adminapi.ListNodes.Call(ctx, client, adminapi.Empty{})
			if err == nil {
				err = checkGrowthInputs(cluster, list)
			}
			if err != nil {
				return nil, err
			}
			return estimateGrowth(cluster, list.Nodes), nil
		},
		print: func(output io.Writer, sites []siteGrowth) {
			rows := newTable(output, "SITE", "DRIVES", "ADDED", "BYTES TO MOVE")
			for _, site := range sites {
				rows.addRow(site.Site, site.DriveCount, site.AddedDriveCount, formatBytes(site.MovedBytes))
			}
			rows.flush()
		},
	}.attach(flags, &cobra.Command{
		Use: "growth", Short: "Preview the data movement for the drives that are in the cluster file and not yet in the cluster",
		Long: "Preview the data movement for the drives that are in the cluster file and not yet in the cluster.\n\nThe estimate assumes that they have the mean size of their site's drives.",
	})
}

// checkGrowthInputs fails unless the cluster has the sites of the file, and knows the usage of each.
func checkGrowthInputs(cluster *config.Cluster, list adminapi.NodeList) error {
	if list.Cached {
		return errors.New("no control leader answers, so the usage of the drives is unknown; see 'tristore admin health'")
	}
	sitesByNode := map[string]string{}
	hasOnlineDrive := map[string]bool{}
	for _, node := range list.Nodes {
		sitesByNode[node.Name] = node.Site
		hasOnlineDrive[node.Site] = hasOnlineDrive[node.Site] || slices.ContainsFunc(node.Drives, func(drive adminapi.Drive) bool { return drive.Online })
	}
	if siteNames := slices.Sorted(maps.Keys(hasOnlineDrive)); !slices.Equal(cluster.SiteNames(), siteNames) {
		return fmt.Errorf("the cluster file has the sites %q, expected %q; the name of a site cannot change", cluster.SiteNames(), siteNames)
	}
	for _, node := range cluster.Nodes {
		if site, exists := sitesByNode[node.Name]; exists && site != node.Site {
			return fmt.Errorf("the cluster file has node %q in site %q, expected %q", node.Name, node.Site, site)
		}
		if !hasOnlineDrive[node.Site] {
			return fmt.Errorf("no drive of site %q is online, so its usage is unknown", node.Site)
		}
	}
	return nil
}

func estimateGrowth(cluster *config.Cluster, nodes []adminapi.Node) []siteGrowth {
	var sites []siteGrowth
	for _, siteName := range cluster.SiteNames() {
		site, shardBytes, drivesByNode := siteGrowth{Site: siteName}, uint64(0), map[string][]adminapi.Drive{}
		for _, node := range nodes {
			drivesByNode[node.Name] = node.Drives
			for _, drive := range node.Drives {
				if node.Site == siteName && drive.Online {
					site.DriveCount++
					shardBytes += drive.ShardBytes
				}
			}
		}
		for _, node := range cluster.Nodes {
			for _, path := range node.Drives {
				if node.Site == siteName && !slices.ContainsFunc(drivesByNode[node.Name], func(drive adminapi.Drive) bool { return drive.Path == path }) {
					site.AddedDriveCount++
				}
			}
		}
		site.MovedBytes = shardBytes / uint64(max(1, site.DriveCount+site.AddedDriveCount)) * uint64(site.AddedDriveCount)
		sites = append(sites, site)
	}
	return sites
}
