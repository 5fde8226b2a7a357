package reader

import (
	"context"
	"errors"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/timing"
)

const (
	// maxStallTime exceeds a dial that gets no answer, and the backoff after it.
	maxStallTime      = 8 * time.Second
	stallPollInterval = 50 * time.Millisecond
)

// retryDuringStall calls retry while a client's read, which has failed with err, lacks drives that are online in the map. After a partition,
// the transport refuses requests to such a drive until its next redial. The drives are read again only when a further one is reachable.
func (r *Reader) retryDuringStall(ctx context.Context, extentID uint64, geometry erasure.Geometry, err error, retry func() error) error {
	var attempted erasure.SlotSet
	deadline := time.Now().Add(maxStallTime)
	for r.class == drive.ClassClient && errors.Is(err, extent.ErrUnavailable) && !errors.Is(err, extent.ErrDrivesOffline) &&
		time.Now().Before(deadline) && timing.Sleep(ctx, stallPollInterval) {
		clusterMap := r.config.Source.Map()
		group := clusterMap.Groups[cluster.ExtentGroupID(extentID)]
		reachable := cluster.SelectSlots(group, func(driveID uint64) bool {
			nodeID := drive.LocateDrive(clusterMap, driveID).NodeID
			return nodeID != 0 && r.config.Drives.IsReachable(nodeID)
		}).Intersect(geometry.Slots())
		if geometry.IsDecodable(reachable) && !reachable.Subtract(attempted).IsEmpty() {
			err = retry()
		} else if clusterMap.FindOnlineSlots(group).Intersect(geometry.Slots()).Subtract(reachable).IsEmpty() {
			break
		}
		attempted = reachable
	}
	return err
}
