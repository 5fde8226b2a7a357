package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	controlclient "github.com/tristore/tristore/internal/control/client"
	"github.com/tristore/tristore/internal/control/state"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/maintenance"
	"github.com/tristore/tristore/internal/maintenance/backup/backuppb"
	"github.com/tristore/tristore/internal/replication"
)

// concurrentExtentCount extents are read, or quarantined, at once. Every store creates extents, so one node that
// spent its round trips on each in turn would fall behind.
const concurrentExtentCount = 16

// RequestCheckpoints makes every group write a checkpoint. The recovery extents that were opened before
// the call are then quarantined, and deleted after the quarantine period.
func RequestCheckpoints(ctx context.Context, client *controlclient.Client) error {
	return requestCheckpoints(ctx, client, false)
}

// RecordFork requests checkpoints that supersede all earlier checkpoints and change sets, whatever their positions.
func RecordFork(ctx context.Context, client *controlclient.Client) error {
	return requestCheckpoints(ctx, client, true)
}

func requestCheckpoints(ctx context.Context, client *controlclient.Client, isFork bool) error {
	now, err := client.WaitForTime(ctx)
	if err != nil {
		return err
	}
	return client.ChangeMap(ctx, func(m *cluster.Map) (*clusterpb.MapUpdate, error) {
		header := m.Header.CloneVT()
		header.CheckpointRequestedMs = now.UnixMilli()
		if isFork {
			header.ForkVersion = m.Version + 1
		}
		return &clusterpb.MapUpdate{Header: header}, nil
	})
}

// retention runs on the control leader, and quarantines the recovery extents that newer checkpoints have
// replaced. It believes only the manifests that it has read from the drives.
type retention struct {
	config       Config
	host         *replication.Host
	previousTime time.Time
	// manifests caches the contents of the sealed catalog extents.
	manifests map[uint64][]*backuppb.Manifest
}

func (r *retention) runIfDue(ctx context.Context) error {
	clusterMap := r.config.Source.Map()
	status, _ := r.host.Lookup(nil)
	if !status.IsLeader || time.Since(r.previousTime) < cluster.Duration(clusterMap.Settings().CollectionIntervalMs) {
		return nil
	}
	r.previousTime = time.Now()
	ctx, cancel := context.WithTimeout(ctx, maintenance.TaskTimeout)
	defer cancel()
	view, err := r.host.Read(ctx, status.Descriptor.GroupId)
	if err != nil {
		return err
	}
	rows, err := state.ReadRecoveryExtents(view, clusterMap)
	view.Close()
	if err != nil {
		return err
	}
	maps.DeleteFunc(rows, func(_ uint64, row *clusterpb.Extent) bool { return row.State == clusterpb.Extent_QUARANTINED })
	if wrong := findWrongSealTimes(rows, r.config.Clock.Now().UnixMilli()); len(wrong) > 0 {
		return r.resetSealTimes(ctx, wrong)
	}
	manifests, readErr := r.readManifests(ctx, rows)
	// The start of a checkpoint in the future would discard the log that follows it.
	nowMs := r.config.Clock.Now().UnixMilli()
	manifests = slices.DeleteFunc(manifests, func(manifest *backuppb.Manifest) bool { return manifest.StartMs > nowMs+maxClockError.Milliseconds() })
	var forkErr error
	// For the quarantine period, an operator can still return to the first history, so its archives stay.
	settledMs := nowMs - clusterMap.Settings().QuarantinePeriodMs
	if hasUnrecordedFork(manifests, rows, clusterMap.Header.ForkVersion, settledMs) {
		forkErr = r.config.RecordFork(ctx)
	}
	return errors.Join(readErr, forkErr, r.retireExtents(ctx, rows, findHorizon(manifests, rows)))
}

// hasUnrecordedFork reports whether the checkpoint with the highest position of some key is older than another that
// started before settledMs, and the checkpoints of forkVersion will not supersede it. It then belongs to a discarded
// history, and holds back the horizon. A result that wrong clocks cause costs only the checkpoints of RecordFork.
func hasUnrecordedFork(manifests []*backuppb.Manifest, rows map[uint64]*clusterpb.Extent, forkVersion uint64, settledMs int64) bool {
	for _, store := range []string{IndexStore, ControlStore} {
		selected := selectIntactManifests(manifests, store, rows)
		highest := AssignKeys(&backuppb.KeySpan{}, selected, (*backuppb.Manifest).GetSpan)
		selected = slices.DeleteFunc(selected, func(manifest *backuppb.Manifest) bool { return manifest.StartMs >= settledMs })
		slices.SortFunc(selected, func(a, b *backuppb.Manifest) int { return cmp.Compare(b.StartMs, a.StartMs) })
		latest := AssignKeys(&backuppb.KeySpan{}, selected, (*backuppb.Manifest).GetSpan)
		for len(highest) > 0 && len(latest) > 0 { // Both divide all keys, so their first spans overlap.
			used, other := highest[0].Candidate, latest[0].Candidate
			if other != nil && other.StartMs > used.StartMs+maxClockError.Milliseconds() && other.MapVersion >= used.MapVersion && used.MapVersion >= forkVersion {
				return true
			}
			if len(highest) > 1 && latest[0].Span.EndsAfter(highest[1].Span.GetStart()) {
				highest = highest[1:]
			} else if latest = latest[1:]; len(latest) > 0 && !highest[0].Span.Overlaps(latest[0].Span) {
				highest = highest[1:]
			}
		}
	}
	return false
}

func selectIntactManifests(manifests []*backuppb.Manifest, store string, rows map[uint64]*clusterpb.Extent) []*backuppb.Manifest {
	return SelectManifests(manifests, store, func(extentID uint64) bool { return rows[extentID] != nil && !rows[extentID].Unrecoverable })
}

// readManifests also returns those that it could read if it fails.
func (r *retention) readManifests(ctx context.Context, rows map[uint64]*clusterpb.Extent) (all []*backuppb.Manifest, firstErr error) {
	maps.DeleteFunc(r.manifests, func(extentID uint64, _ []*backuppb.Manifest) bool {
		return rows[extentID] == nil || rows[extentID].Unrecoverable
	})
	var mutex sync.Mutex // Guards all and r.manifests.
	var reads errgroup.Group
	reads.SetLimit(concurrentExtentCount)
	cached := maps.Clone(r.manifests)
	all = slices.Concat(slices.Collect(maps.Values(cached))...)
	for extentID, row := range rows {
		isEmpty := row.State == clusterpb.Extent_SEALED && row.BlockCount == 0
		_, isCached := cached[extentID]
		if cluster.GetExtentKind(extentID) != cluster.CatalogExtent || row.Unrecoverable || isEmpty || isCached {
			continue
		}
		reads.Go(func() error {
			shards := locateOnlineShards(r.config, extentID)
			manifests, err := ReadManifests(ctx, r.config.Drives, shards)
			if err != nil {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			if row.State == clusterpb.Extent_SEALED && canDecode(row, shards) {
				r.manifests[extentID] = manifests
			}
			all = append(all, manifests...)
			return nil
		})
	}
	firstErr = reads.Wait()
	return all, firstErr
}

// canDecode reports whether shards suffice for every stripe of the sealed extent row.
func canDecode(row *clusterpb.Extent, shards []drive.Shard) bool {
	var slots erasure.SlotSet
	for _, shard := range shards {
		slots = slots.With(shard.Slot)
	}
	return erasure.Geometry(row.Geometry).IsDecodable(slots.Subtract(row.MissingSlots()))
}

// findHorizon returns the cluster time before which a recovery needs no extent that was sealed, given the extents
// in rows. It is not positive unless every key of both stores has a checkpoint.
func findHorizon(manifests []*backuppb.Manifest, rows map[uint64]*clusterpb.Extent) (horizonMs int64) {
	horizonMs = math.MaxInt64
	for _, store := range []string{IndexStore, ControlStore} {
		for _, assignment := range AssignKeys(&backuppb.KeySpan{}, selectIntactManifests(manifests, store, rows), (*backuppb.Manifest).GetSpan) {
			horizonMs = min(horizonMs, assignment.Candidate.GetStartMs()-maxClockError.Milliseconds())
			// The checkpoint's own extents stay, whatever the clock of its writer.
			for _, extentID := range assignment.Candidate.ListExtentIDs() {
				horizonMs = min(horizonMs, cmp.Or(rows[extentID].SealedMs, math.MaxInt64))
			}
		}
	}
	return horizonMs
}

// retireExtents quarantines the extents that are empty or were sealed before horizonMs. If a later one is damaged
// beyond repair or due for erasure, it requests the checkpoints that replace it.
func (r *retention) retireExtents(ctx context.Context, rows map[uint64]*clusterpb.Extent, horizonMs int64) error {
	var quarantines errgroup.Group
	quarantines.SetLimit(concurrentExtentCount)
	var requestErr error
	for _, row := range rows {
		clusterMap := r.config.Source.Map()
		switch {
		case row.State != clusterpb.Extent_SEALED:
		case row.SealedMs >= horizonMs && (row.BlockCount > 0 || row.Unrecoverable):
			needsReplacement := row.Unrecoverable || row.HasWrongParity || clusterMap.IsErasureDue(row, r.config.Clock.Now().UnixMilli())
			requestedMs := cluster.DiscardFutureTime(clusterMap.Header.CheckpointRequestedMs, r.config.Clock.Now().UnixMilli())
			if needsReplacement && requestErr == nil && requestedMs+requestedSealDelay.Milliseconds() <= row.SealedMs {
				requestErr = r.config.RequestCheckpoints(ctx)
			}
		case !clusterMap.AreDeletionsSuspended():
			quarantines.Go(func() error { return r.quarantineExtent(ctx, row) })
		}
	}
	return errors.Join(requestErr, quarantines.Wait())
}

func (r *retention) quarantineExtent(ctx context.Context, row *clusterpb.Extent) error {
	_, err := cluster.ModifyExtent(ctx, r.config.Table, row, func(current *clusterpb.Extent) bool {
		wasSealed := current.State == clusterpb.Extent_SEALED
		current.State = clusterpb.Extent_QUARANTINED
		return wasSealed
	})
	if err != nil {
		return fmt.Errorf("extent %#x: %w", row.Id, err)
	}
	return nil
}
