package outage

import (
	"context"
	"errors"
	"fmt"
	"log"
	"maps"
	"math"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/devcluster"
	"github.com/tristore/tristore/internal/timing"
	"github.com/tristore/tristore/test/harness"
)

const (
	// maxCellImbalance is 40% of the writes in one of four cells.
	maxCellImbalance = 1.6
	approvalTarget   = time.Minute
	minLiveVoters    = 6
	minAddedFill     = 0.5
)

// runPeakDay samples the ranges' write rates in the second half of the day.
func (s *scenario) runPeakDay(ctx context.Context) error {
	const sampleCount = 4
	return s.runDays(ctx, s.listLiveNodes(), s.peakRate, func() error {
		timing.Sleep(ctx, s.dayLength/2)
		cellRates, totalRate := map[uint32]float64{0: 0}, 0.0
		for range sampleCount {
			timing.Sleep(ctx, s.dayLength/4/sampleCount)
			list, err := adminapi.ListRanges.Call(ctx, s.admin, adminapi.Empty{})
			if err != nil {
				return err
			}
			for _, described := range list.Ranges {
				cellRates[described.Cell] += described.AdmittedWritesPerSecond
				totalRate += described.AdmittedWritesPerSecond
			}
		}
		cellCount := len(s.Control.Map().Cells)
		share, limit := slices.Max(slices.Collect(maps.Values(cellRates)))/totalRate, maxCellImbalance/float64(cellCount)
		s.reportTarget(share <= limit, "the busiest of %d cells took %.0f%% of the peak's writes (target %.0f%%)", cellCount, 100*share, 100*limit)
		return nil
	})
}

func isRepaired(status adminapi.Status) bool {
	return min(status.Index.VotersUp, status.Control.VotersUp) >= minLiveVoters && !hasFinding(status, "REPAIR_PENDING", "SLOTS_UNASSIGNED", "NODE_DOWN", "VOTER_DOWN")
}

// destroyHardware empties data drives and the index drive of a voter. That node's gateway gets no load meanwhile.
func (s *scenario) destroyHardware(ctx context.Context) error {
	clusterMap, gateways := s.Control.Map(), s.listLiveNodes()
	voterIndex := slices.IndexFunc(gateways, func(member devcluster.NodeDescription) bool {
		return slices.ContainsFunc(clusterMap.Cells[1].NodeIds, func(nodeID uint32) bool { return clusterMap.Nodes[nodeID].Name == member.Name })
	})
	voter := gateways[voterIndex]
	return s.runDays(ctx, slices.Delete(gateways, voterIndex, voterIndex+1), s.putRate, func() error {
		isDeleted, err := s.DeleteDrives(s.failedDriveCount, absentSiteIndex, 1)
		for driveID := range isDeleted {
			err = errors.Join(err, os.MkdirAll(clusterMap.Drives[driveID].Path, 0o700))
		}
		err = errors.Join(err, s.StopNode(voter.Name, syscall.SIGKILL), os.RemoveAll(voter.IndexDirectory), os.Mkdir(voter.IndexDirectory, 0o700), s.StartNode(voter.Name))
		if err != nil {
			return err
		}
		const detectionTime = 10 * time.Second
		timing.Sleep(ctx, detectionTime)
		duration, err := s.waitForStatus(ctx, isRepaired)
		log.Printf("the drives and the voter were rebuilt within %.0f s", (detectionTime + duration).Seconds())
		return err
	})
}

// startNewNodes must not overlap a load, which reads the cluster file.
func (s *scenario) startNewNodes(members []config.Node) (err error) {
	s.file.Nodes = append(s.file.Nodes, members...)
	if err := harness.WriteConfig(s.DataDirectory, s.file); err != nil {
		return err
	}
	if s.Config, err = config.Load(s.Cluster.Cluster.ConfigPath()); err != nil {
		return err
	}
	_, err = s.Config.InitializeSecurity()
	for _, member := range s.Config.Nodes[len(s.Config.Nodes)-len(members):] {
		for _, directory := range append(slices.Clone(member.Drives), member.IndexDirectory) {
			err = errors.Join(err, os.MkdirAll(directory, 0o700))
		}
		err = errors.Join(err, s.StartNode(member.Name))
	}
	return err
}

func (s *scenario) addMachines(ctx context.Context) error {
	gateways := s.listLiveNodes()
	if err := s.startNewNodes(s.addedNodes); err != nil {
		return err
	}
	return s.runDays(ctx, gateways, s.putRate, func() error {
		var fill float64
		duration, err := s.waitUntil(ctx, func() (err error) {
			if fill, err = s.measureAddedFill(ctx); err == nil && fill < minAddedFill {
				return errors.New("the added drives are too empty")
			}
			return err
		})
		s.reportTarget(err == nil, "after %.0f s, the emptiest added machine's drives have %.0f%% of their site's mean fill (target 50%%)", duration.Seconds(), 100*fill)
		return nil
	})
}

// measureAddedFill returns the lowest ratio of the shard bytes on an added machine to the mean of its site.
func (s *scenario) measureAddedFill(ctx context.Context) (float64, error) {
	list, err := adminapi.ListNodes.Call(ctx, s.admin, adminapi.Empty{})
	nodeBytes, siteBytes := map[string]float64{}, map[string]float64{}
	for _, member := range list.Nodes {
		for _, drive := range member.Drives {
			if drive.Online {
				nodeBytes[member.Name] += float64(drive.ShardBytes)
				siteBytes[member.Site] += float64(drive.ShardBytes)
			}
		}
	}
	fill := math.Inf(1)
	for _, member := range s.addedNodes {
		fill = min(fill, nodeBytes[member.Name]*float64(s.NodesPerSite+s.addedNodesPerSite)/max(1, siteBytes[member.Site]))
	}
	return fill, err
}

// patchMachines restarts the machines of one half while the clients use the other, as a load balancer would arrange.
func (s *scenario) patchMachines(ctx context.Context) error {
	nodes := s.listLiveNodes()
	halves := [2]nodeList{nodes[:len(nodes)/2], nodes[len(nodes)/2:]}
	var longestWait time.Duration
	fewestVoters := math.MaxInt
	for index, half := range halves {
		err := s.runDays(ctx, halves[1-index], s.putRate, func() error {
			for _, member := range half {
				wait, voterCount, err := s.patchMachine(ctx, member.Name)
				if err != nil {
					return fmt.Errorf("patch %s: %w", member.Name, err)
				}
				log.Printf("%s was approved after %.1f s, and its stop left %d live voters", member.Name, wait.Seconds(), voterCount)
				longestWait, fewestVoters = max(longestWait, wait), min(fewestVoters, voterCount)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	s.reportTarget(longestWait <= approvalTarget, "maintenance approved %d machines, each within %.0f s (target 60 s)", len(nodes), longestWait.Seconds())
	s.reportTarget(fewestVoters >= minLiveVoters, "every planned stop left at least %d live voters (target 6)", fewestVoters)
	return nil
}

func (s *scenario) patchMachine(ctx context.Context, name string) (wait time.Duration, voterCount int, err error) {
	setMaintenance := func(duration time.Duration) (time.Duration, error) {
		return s.waitUntil(ctx, func() error {
			ctx, cancel := context.WithTimeout(ctx, s.stepTimeout)
			defer cancel()
			_, err := s.admin.StartMaintenance(ctx, adminapi.MaintenanceRequest{Targets: []string{name}, Seconds: duration.Seconds()}, func(string) {})
			return err
		})
	}
	if wait, err = setMaintenance(time.Hour); err != nil {
		return 0, 0, err
	}
	if err := s.StopNode(name, syscall.SIGTERM); err != nil {
		return 0, 0, err
	}
	status, err := adminapi.GetStatus.Call(ctx, s.admin, adminapi.Empty{})
	if err := errors.Join(err, s.StartNode(name)); err != nil {
		return 0, 0, err
	}
	if _, err := s.waitUntil(ctx, func() error { return s.CheckReady(ctx, name) }); err != nil {
		return 0, 0, err
	}
	_, err = setMaintenance(0)
	return wait, min(status.Index.VotersUp, status.Control.VotersUp), err
}
