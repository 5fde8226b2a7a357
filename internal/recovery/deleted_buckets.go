package recovery

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/state"
	"github.com/tristore/tristore/internal/maintenance/backup"
	"github.com/tristore/tristore/internal/maintenance/backup/backuppb"
	"github.com/tristore/tristore/internal/replication"
)

// listSourceBuckets returns the buckets, deleted or not, with the requested name and the owner of the destination, oldest first.
func (u *undeletion) listSourceBuckets(ctx context.Context, clusterMap *cluster.Map) (sources []*clusterpb.Bucket, err error) {
	buckets := map[uint64]*clusterpb.Bucket{}
	if clusterMap.Header.TombstoneFloor > 0 {
		if err := u.readArchivedBuckets(ctx, clusterMap, buckets); err != nil {
			return nil, fmt.Errorf("find the deleted buckets in the recovery points of control: %w", err)
		}
	}
	maps.Copy(buckets, clusterMap.Buckets)
	for _, id := range slices.Sorted(maps.Keys(buckets)) {
		switch bucket := buckets[id]; {
		case bucket.Name != u.request.Bucket && bucket.FormerName != u.request.Bucket:
		case bucket.Owner != u.bucket.Owner:
			u.reportProgress("ignoring a bucket %q of owner %q, because the destination belongs to %q; --to selects another one", bucket.Name, bucket.Owner, u.bucket.Owner)
		default:
			sources = append(sources, bucket)
		}
	}
	return sources, nil
}

// readArchivedBuckets adds to buckets each one of the requested name that has existed since the first deletion to undo.
// The map keeps only its latest tombstones, whereas the recovery points cover the quarantine period.
func (u *undeletion) readArchivedBuckets(ctx context.Context, clusterMap *cluster.Map, buckets map[uint64]*clusterpb.Bucket) error {
	found, err := u.readCatalog(ctx, clusterMap.Header.ClusterId, backup.ControlStore)
	if err != nil {
		return err
	}
	if err := found.inventory.CheckCompleteness(clusterMap); err != nil {
		return err
	}
	listRowSpans := func(*backuppb.KeySpan) []replication.Span { return []replication.Span{state.GetBucketSpan()} }
	return u.withHistory(ctx, backup.ControlSchema, found, []*backuppb.KeySpan{{}}, listRowSpans, func(h *history) error {
		if err := u.reportUndecodableStripes(ctx, h); err != nil {
			return err
		}
		if len(h.listDeletionGaps(nil, u.request.Since.UnixMilli())) > 0 {
			u.gaps = append(u.gaps, "of any bucket that existed only during a gap in the log of control")
		}
		// The state of a deleted row keeps its last value.
		return h.scanRows(ctx, h.bases[0], state.GetBucketSpan(), func(row *rowState) error {
			update := &clusterpb.MapUpdate{}
			err := update.UnmarshalVT(row.value)
			for _, bucket := range update.Buckets {
				if bucket.Name == u.request.Bucket || bucket.FormerName == u.request.Bucket {
					buckets[bucket.Id] = bucket
				}
			}
			return err
		})
	})
}
