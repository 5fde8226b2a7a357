package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tristore/tristore/internal/recovery/recoverypb"
	"github.com/tristore/tristore/internal/rpc"
)

// reservationPrefix and a reserved incarnation form the name of an empty file in the index directory.
const reservationPrefix = "incarnation."

// reserveIncarnation records the incarnation of job on the running voters of control. The restoring store can fail
// before any other has its group. The next attempt shares a running voter with this one, and chooses a higher incarnation.
func (c *Client) reserveIncarnation(ctx context.Context, job restoreJob) error {
	ctx, cancel := context.WithTimeout(ctx, storeOpenTimeout)
	defer cancel()
	for _, nodeID := range job.clusterMap.Header.ControlNodes {
		if !job.surveyed.isOpen(nodeID) {
			continue
		}
		if _, err := reserveMethod.Call(ctx, c.transport, nodeID, rpc.LaneMetadata, &recoverypb.Reservation{Incarnation: job.incarnation}); err != nil {
			return fmt.Errorf("reserve incarnation %d on %s: %w", job.incarnation, c.formatNodes([]uint32{nodeID}), err)
		}
	}
	return nil
}

func (s *Service) reserveIncarnation(_ context.Context, request *recoverypb.Reservation) (*rpc.Empty, error) {
	if !s.isRestoring.CompareAndSwap(false, true) {
		return nil, errConcurrentRecovery
	}
	defer s.isRestoring.Store(false)
	if reserved, err := s.readReservedIncarnation(); err != nil || reserved >= request.Incarnation {
		return nil, cmp.Or(err, errConcurrentRecovery)
	}
	file, err := s.config.FS.Create(filepath.Join(s.config.Directory, fmt.Sprint(reservationPrefix, request.Incarnation)), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(file.Sync(), file.Close()); err != nil {
		return nil, err
	}
	directory, err := s.config.FS.OpenDir(s.config.Directory)
	if err != nil {
		return nil, err
	}
	return &rpc.Empty{}, errors.Join(directory.Sync(), directory.Close())
}

func (s *Service) readReservedIncarnation() (highest uint64, err error) {
	names, err := s.config.FS.List(s.config.Directory)
	for _, name := range names {
		number, isReservation := strings.CutPrefix(name, reservationPrefix)
		if incarnation, err := strconv.ParseUint(number, 10, 64); isReservation && err == nil {
			highest = max(highest, incarnation)
		}
	}
	return highest, err
}
