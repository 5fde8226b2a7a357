package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"maps"
	"math/rand/v2"
	"os"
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

func (s *scenario) computeDiskSpeed() drivefs.Speed {
	speed := drivefs.HardDiskSpeed()
	return drivefs.Speed{SeekTime: speed.SeekTime * time.Duration(s.diskSlowdown), BytesPerSecond: speed.BytesPerSecond / s.diskSlowdown}
}

func (s *scenario) signalStoppedSite(signal syscall.Signal) (err error) {
	for _, member := range s.listNodes(true) {
		err = errors.Join(err, s.SignalNode(member.Name, signal))
	}
	log.Printf("site %d: %v", stoppedSite+1, signal)
	return err
}

func (s *scenario) deleteDrives() error {
	clusterMap := s.Control.Map()
	drives := slices.SortedFunc(maps.Values(clusterMap.Drives), func(a, b *clusterpb.Drive) int { return cmp.Compare(a.Path, b.Path) })
	drives = slices.DeleteFunc(drives, func(d *clusterpb.Drive) bool { return clusterMap.Nodes[d.NodeId].Site == stoppedSite })
	if s.failedDriveCount > len(drives) {
		return fmt.Errorf("-failed-drives is %d, and two sites have %d drives", s.failedDriveCount, len(drives))
	}
	rand.New(rand.NewPCG(s.seed, 0)).Shuffle(len(drives), func(i, j int) { drives[i], drives[j] = drives[j], drives[i] })
	s.isDeleted = map[uint64]bool{}
	for _, target := range drives[:s.failedDriveCount] {
		s.isDeleted[target.Id] = true
		// The rename is atomic, so the node cannot create files during the deletion.
		if err := errors.Join(os.Rename(target.Path, target.Path+".deleted"), os.RemoveAll(target.Path+".deleted")); err != nil {
			return err
		}
	}
	log.Printf("deleted %d drives", s.failedDriveCount)
	return nil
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
