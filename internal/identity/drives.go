package identity

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/drive/drivefs"
)

// driveReadTimeout bounds the delay that a hung drive adds to a start or to a survey.
const driveReadTimeout = time.Second

// driveProbe reads the cluster ID of one drive. A hung drive occupies one goroutine, however often it is asked.
type driveProbe struct {
	filesystem drivefs.FS
	reads      singleflight.Group
}

func (p *driveProbe) startRead() <-chan singleflight.Result {
	return p.reads.DoChan("", func() (any, error) { return drive.ReadClusterID(p.filesystem), nil })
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
