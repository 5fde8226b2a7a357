package recovery

import (
	"context"
	"fmt"
	"slices"

	"github.com/tristore/tristore/internal/maintenance/backup"
	"github.com/tristore/tristore/internal/maintenance/backup/backuppb"
	"github.com/tristore/tristore/internal/recovery/recoverypb"
	"github.com/tristore/tristore/internal/replication"
)

// checkAgeOfCopies refuses to continue from replicas of the index that were copied before cluster version 5, if the
// data drives have a later state of their keys. Release 0.3.0 can have merged their records since, and has not recorded
// the order of the parts, so their rows may be impossible to repair. The later checkpoints have the right rows.
func (c *Client) checkAgeOfCopies(ctx context.Context, surveyed surveys, lost []*backuppb.KeySpan) error {
	old := surveyed.listSpansWithoutDigests(lost)
	if len(old) == 0 {
		return nil
	}
	clusterID, err := c.findClusterID(ctx)
	if err != nil {
		return err
	}
	found, err := c.readCatalog(ctx, clusterID, backup.IndexStore)
	if err != nil {
		return fmt.Errorf("read the checkpoints of the index: %w", err)
	}
	return checkLaterCheckpoints(old, found.manifests)
}

// listSpansWithoutDigests returns the newest descriptors of those lost keys of which no replica has a change digest.
func (s surveys) listSpansWithoutDigests(lost []*backuppb.KeySpan) []backup.Assignment[*replication.Descriptor] {
	return slices.DeleteFunc(s.assignNewestDescriptors(), func(newest backup.Assignment[*replication.Descriptor]) bool {
		hasDigest := func(nodeID uint32) bool {
			return slices.ContainsFunc(s.listReplicas(nodeID, newest.Span), func(replica *recoverypb.Survivor) bool { return !replica.LacksDigest })
		}
		return newest.Candidate == nil || !slices.ContainsFunc(lost, newest.Span.Overlaps) || slices.ContainsFunc(s.listHolders(newest.Span), hasDigest)
	})
}

// checkLaterCheckpoints fails if manifests of cluster version 5 or later have all keys of any of old. Such a checkpoint
// starts the change digest, so it follows every replica of its incarnation that has none.
func checkLaterCheckpoints(old []backup.Assignment[*replication.Descriptor], manifests []*backuppb.Manifest) error {
	for _, copied := range old {
		isMissing := func(checkpoint backup.Assignment[*backuppb.Manifest]) bool {
			return !checkpoint.Candidate.GetHasDurableChanges() || getIncarnation(checkpoint.Candidate.Position) < replication.GetIncarnation(copied.Candidate.Generation)
		}
		if !slices.ContainsFunc(backup.AssignKeys(copied.Span, manifests, (*backuppb.Manifest).GetSpan), isMissing) {
			return fmt.Errorf("the copies of the keys %s precede cluster version 5, so their rows can refer to records that cannot be found any more, "+
				"and the data drives have a later state; move the restored index directories away, and run 'tristore admin recover'", FormatSpan(copied.Span))
		}
	}
	return nil
}
