package recovery

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/maintenance/backup"
	"github.com/tristore/tristore/internal/recovery/recoverypb"
	"github.com/tristore/tristore/internal/rpc"
)

// archiveTimeout covers the time in which the placement groups reopen after a recovery of control.
const archiveTimeout = 20 * time.Second

// archiveSurvivors adds to the log the changes that only the surviving replicas among bases have, so that undelete
// finds their deletions. The recovery has those changes anyway, so it continues if no placement group accepts writes,
// once the header has recorded the gap.
func (c *Client) archiveSurvivors(ctx context.Context, bases []*recoverypb.Base) error {
	archiveContext, cancel := context.WithTimeout(ctx, archiveTimeout)
	defer cancel()
	groupIDsByNode := map[uint32][]uint64{}
	for _, base := range bases {
		if base.Checkpoint == nil {
			groupIDsByNode[base.SurvivorNodeId] = append(groupIDsByNode[base.SurvivorNodeId], base.SurvivorGroupId)
		}
	}
	var calls errgroup.Group
	for nodeID, groupIDs := range groupIDsByNode {
		calls.Go(func() error {
			_, err := archiveMethod.Call(archiveContext, c.transport, nodeID, rpc.LaneMetadata, &recoverypb.ArchiveRequest{GroupIds: groupIDs})
			return err
		})
	}
	err := calls.Wait()
	if err == nil || errors.Is(err, rpc.ErrUnreachable) { // The restoration needs that survivor too.
		return err
	}
	c.reportProgress("WARNING: undelete will not find the deletions that the surviving replicas have not written to the log: %v", err)
	now, err := c.control.WaitForTime(ctx)
	if err != nil {
		return err
	}
	return c.control.ModifyHeader(ctx, func(header *clusterpb.Header) { header.UnarchivedBeforeMs = now.UnixMilli() })
}

func (s *Service) archiveSurvivors(ctx context.Context, request *recoverypb.ArchiveRequest) (*rpc.Empty, error) {
	store, _, err := s.findHost(backup.IndexStore)
	if err != nil {
		return nil, err
	}
	return &rpc.Empty{}, store.Backup.ArchiveSurvivors(ctx, request.GroupIds)
}
