package rebuild

import (
	"context"
	"log"
	"slices"
	"syscall"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/devcluster"
	"github.com/tristore/tristore/internal/drive/drivefs"
)

func (s *scenario) listNodes(inStoppedSite bool) []devcluster.NodeDescription {
	siteName := s.Config.SiteNames()[stoppedSite]
	return slices.DeleteFunc(s.Describe().Nodes, func(member devcluster.NodeDescription) bool { return (member.Site == siteName) != inStoppedSite })
}

// listLiveNodes returns the nodes that the scenario never stops.
func (s *scenario) listLiveNodes() []devcluster.NodeDescription {
	if s.timing == timingAllSites {
		return s.Describe().Nodes
	}
	return s.listNodes(false)
}

func (s *scenario) computeDiskSpeed() drivefs.Speed {
	speed := drivefs.HardDiskSpeed()
	return drivefs.Speed{SeekTime: speed.SeekTime * time.Duration(s.diskSlowdown), BytesPerSecond: speed.BytesPerSecond / s.diskSlowdown}
}

func (s *scenario) signalStoppedSite(signal syscall.Signal) error {
	log.Printf("site %d: %v", stoppedSite+1, signal)
	return s.SignalNodes(s.listNodes(true), signal)
}

func (s *scenario) deleteDrives() (err error) {
	s.isDeleted, err = s.DeleteDrives(s.failedDriveCount, stoppedSite, s.seed)
	return err
}

// suspendRepair puts every node in maintenance, during which control replaces no drive.
func (s *scenario) suspendRepair(ctx context.Context, duration time.Duration) error {
	return s.Control.ChangeMap(ctx, func(m *cluster.Map) (*clusterpb.MapUpdate, error) {
		update := &clusterpb.MapUpdate{}
		for _, member := range m.Nodes {
			member = member.CloneVT()
			member.MaintenanceUntilMs = time.Now().Add(duration).UnixMilli()
			update.Nodes = append(update.Nodes, member)
		}
		return update, nil
	})
}
