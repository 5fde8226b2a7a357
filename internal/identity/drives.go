package identity

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/drive/drivefs"
)

// driveReadTimeout bounds the delay that a hung drive adds to a start or to a survey.
const driveReadTimeout = time.Second

// driveProbe reads the cluster ID of one drive. A hung drive occupies one goroutine, however often it is asked.
type driveProbe struct {
	filesystem drivefs.FS
	reads      singleflight.Group
	// origin is the result of the last read, or nil.
	origin atomic.Pointer[drive.Origin]
	// isMountPoint is as of before that read.
	isMountPoint atomic.Bool
}

func (p *driveProbe) startRead() <-chan singleflight.Result {
	return p.reads.DoChan("", func() (any, error) {
		p.isMountPoint.Store(p.filesystem.IsMountPoint())
		origin := drive.ReadOrigin(p.filesystem)
		p.origin.Store(&origin)
		return origin.ClusterID, nil
	})
}

// readDrives returns the cluster ID of each formatted drive by path, and an error if any did not answer.
func (r *Resolver) readDrives() (clusterIDs map[string]uint64, err error) {
	var results []<-chan singleflight.Result
	for _, probe := range r.drives {
		results = append(results, probe.startRead())
	}
	ctx, cancel := context.WithTimeout(context.Background(), driveReadTimeout)
	defer cancel()
	clusterIDs = map[string]uint64{}
	for i, probe := range r.drives {
		var result singleflight.Result
		select {
		case result = <-results[i]:
		case <-ctx.Done():
			if len(results[i]) == 0 {
				err = fmt.Errorf("drive %s has not answered for %v", probe.filesystem.Path(), driveReadTimeout)
				continue
			}
			result = <-results[i]
		}
		if clusterID := result.Val.(uint64); clusterID != 0 {
			clusterIDs[probe.filesystem.Path()] = clusterID
		}
	}
	return clusterIDs, err
}

// GetFencedGeneration returns the highest group generation that was fenced on a drive of the node's cluster when it was last read.
func (r *Resolver) GetFencedGeneration() (generation uint64) {
	for _, probe := range r.drives {
		if origin := probe.origin.Load(); origin != nil && origin.ClusterID == r.ClusterID() {
			generation = max(generation, origin.FencedGeneration)
		}
	}
	return generation
}

// checkRecoveryFence refuses a whole map from before a metadata recovery that has fenced one of the node's drives.
func (r *Resolver) checkRecoveryFence(m *clusterpb.MapUpdate) error {
	var generation uint64
	for _, group := range m.Groups {
		generation = max(generation, group.Generation)
	}
	for _, probe := range r.drives {
		origin := probe.origin.Load()
		if origin == nil || origin.ClusterID != m.Header.ClusterId {
			continue
		}
		if err := cluster.CheckGeneration(generation, origin.FencedGeneration); err != nil {
			return fmt.Errorf("drive %s: %w: %w", probe.filesystem.Path(), err, ErrForeignCluster)
		}
	}
	return nil
}
