package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/extent/archive"
	"github.com/tristore/tristore/internal/maintenance/backup/backuppb"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/timing"
)

const (
	// ChunkBytes of rows normally fit in one stripe.
	ChunkBytes = 4<<20 - 64<<10
	// checkpointBytesPerSecond paces the rows that one store reads for checkpoints.
	checkpointBytesPerSecond = 32 << 20
	// maxConcurrentCheckpoints of small groups overlap their round trips, of which each needs about seven.
	maxConcurrentCheckpoints = 16
	// checkpointLogBytes of changes make a group's checkpoint due, which bounds what a recovery must sort.
	checkpointLogBytes = 256 << 20
	// maxClockError is the error of a node's cluster time that the schedule and the retention allow for.
	maxClockError = 5 * time.Second
	// maxExtentAge bounds the time for which an extent is open, and so neither scrubbed nor repaired.
	maxExtentAge = 10 * time.Minute
	// requestedSealDelay is the time that the writers have to seal their extents after a request for checkpoints.
	requestedSealDelay = 3 * LogInterval
)

// computeMaxExtentAge keeps the age small against the periods within which extents expire. It also makes the writers
// seal the extents that they opened before the last request for checkpoints.
func (s *Service) computeMaxExtentAge() time.Duration {
	clusterMap := s.config.Source.Map()
	ageMs := min(maxExtentAge.Milliseconds(), getCheckpointPeriodMs(clusterMap.Header)/4)
	if clusterMap.HasErasurePeriod() {
		ageMs = min(ageMs, cluster.ComputeErasureCycleMs(clusterMap.Settings())/4)
	}
	if requestAgeMs := s.config.Clock.Now().UnixMilli() - clusterMap.Header.CheckpointRequestedMs; requestAgeMs >= 0 {
		ageMs = min(ageMs, requestAgeMs)
	}
	return cluster.Duration(ageMs)
}

// getCheckpointPeriodMs returns the default until control has set the period after an upgrade.
func getCheckpointPeriodMs(header *clusterpb.Header) int64 {
	return cmp.Or(header.Settings.CheckpointPeriodMs, cluster.DefaultSettings().CheckpointPeriodMs)
}

// computeMaxCheckpointAgeMs limits checkpoint_period to a third of the erasure cycle. An extent is open for a quarter
// of that cycle, so it normally expires before it is due for erasure, and without the delay of a request for checkpoints.
func computeMaxCheckpointAgeMs(clusterMap *cluster.Map) int64 {
	periodMs := getCheckpointPeriodMs(clusterMap.Header)
	if clusterMap.HasErasurePeriod() {
		return min(periodMs, cluster.ComputeErasureCycleMs(clusterMap.Settings())/3)
	}
	return periodMs
}

// isCheckpointDue reports whether g needs a checkpoint although its log has no gap.
func (s *Service) isCheckpointDue(g *group, clusterMap *cluster.Map, nowMs int64) bool {
	// The groups spread over the last half of the period.
	periodMs := computeMaxCheckpointAgeMs(clusterMap)
	periodMs -= int64(g.coverage.GroupId % uint64(periodMs/2+1))
	ageMs := nowMs - cluster.DiscardFutureTime(g.coverage.CheckpointMs, nowMs)
	requestedStartMs := clusterMap.Header.CheckpointRequestedMs + (requestedSealDelay + maxClockError).Milliseconds()
	isRequested := g.coverage.CheckpointMs < requestedStartMs && requestedStartMs <= nowMs
	mayHaveOtherKey := s.config.Cipher != nil && s.config.Cipher.needsCheckpoint()
	return ageMs >= periodMs || isRequested || mayHaveOtherKey || g.lacksChangeDigest || g.changedBytes >= checkpointLogBytes
}

// listDueGroups returns the groups with a gap or, if there is none, those whose checkpoint is due.
func (s *Service) listDueGroups() []uint64 {
	if groupIDs := s.selectLedGroups((*group).hasGap); len(groupIDs) > 0 {
		return groupIDs
	}
	clusterMap := s.config.Source.Map()
	nowMs := s.config.Clock.Now().UnixMilli()
	return s.selectLedGroups(func(g *group) bool { return s.isCheckpointDue(g, clusterMap, nowMs) })
}

// writeCheckpoints writes at most one checkpoint of each group.
func (s *Service) writeCheckpoints(ctx context.Context, host *replication.Host) error {
	isAttempted := map[uint64]bool{}
	for ctx.Err() == nil {
		s.serveKeyRingRequest(ctx)
		// Quarantines wait for the checkpoints that end a gap. The others leave the reserve to compaction.
		hasGap := len(s.selectLedGroups((*group).hasGap)) > 0
		s.rowWriter.MayUseReserve, s.manifestWriter.MayUseReserve = hasGap, hasGap
		maxAge := s.computeMaxExtentAge()
		if err := errors.Join(s.rowWriter.SealDueExtents(ctx, maxAge), s.manifestWriter.SealDueExtents(ctx, maxAge)); err != nil {
			return err
		}
		groupIDs := slices.DeleteFunc(s.listDueGroups(), func(groupID uint64) bool { return isAttempted[groupID] })
		if len(groupIDs) == 0 {
			return nil
		}
		batch := selectCheckpointBatch(host, groupIDs)
		// Another voter may know of a newer checkpoint.
		s.exchangeCoverage(batch).Wait()
		dueGroupIDs := s.listDueGroups()
		s.setOldestDataTime(s.config.Clock.Now().UnixMilli(), s.rowWriter.Writer, s.manifestWriter.Writer)
		var writes errgroup.Group
		for _, groupID := range batch {
			isAttempted[groupID] = true
			if !slices.Contains(dueGroupIDs, groupID) {
				continue
			}
			writes.Go(func() error {
				err := s.writeCheckpoint(ctx, host, groupID)
				if _, hasLostLeadership := errors.AsType[*replication.NotLeaderError](err); err != nil && !hasLostLeadership {
					return fmt.Errorf("group %d: %w", groupID, err)
				}
				return nil
			})
		}
		if err := writes.Wait(); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// selectCheckpointBatch returns the prefix of groupIDs whose checkpoints are written concurrently. It ends at the
// group that brings its estimated size to ChunkBytes, so large groups are written one at a time, at the paced rate.
func selectCheckpointBatch(host *replication.Host, groupIDs []uint64) []uint64 {
	var totalBytes uint64
	for index, groupID := range groupIDs {
		status, found := host.Status(groupID)
		if !found {
			return groupIDs[:index+1]
		}
		groupBytes, err := host.EstimateDiskUsage(status.Descriptor)
		totalBytes += groupBytes
		if err != nil || totalBytes >= ChunkBytes || index+1 == maxConcurrentCheckpoints {
			return groupIDs[:index+1]
		}
	}
	return groupIDs
}

func (s *Service) writeCheckpoint(ctx context.Context, host *replication.Host, groupID uint64) error {
	startTime := time.Now()
	manifest := &backuppb.Manifest{Store: s.config.Schema.Store, StartMs: s.config.Clock.Now().UnixMilli()}
	clusterMap := s.config.Source.Map()
	manifest.MapVersion = clusterMap.Version
	manifest.ForkVersion = clusterMap.Header.ForkVersion
	if err := s.writeAgreedRows(ctx, host, groupID, manifest); err != nil {
		return err
	}
	if s.config.Schema.Store == ControlStore {
		if err := s.renewKeyRing(ctx, host, groupID); err != nil {
			return err
		}
	}
	if !clusterMap.Supports(release.ChainedLog) { // The map precedes the marker, so no leader of 0.4.0 follows a digest.
		manifest.Digest = 0
	}
	manifest.TimeEpoch, manifest.WrittenMs = s.readWriteTime(clusterMap)
	manifest.Leadership = s.describeLeadership(host, groupID)
	if _, err := s.appendAndVerify(ctx, s.manifestWriter, ManifestLabel, encodeMessage(manifest)); err != nil {
		return err
	}
	s.checkpoints.Inc()
	s.config.Cipher.recordCheckpoint(startTime)
	s.publishCoverage(&backuppb.Coverage{GroupId: groupID, Generation: manifest.Position.Generation, Checkpoint: manifest.Position, CheckpointMs: manifest.StartMs})
	return nil
}

// readWriteTime returns the time_epoch and the written_ms of a change set or a manifest.
func (s *Service) readWriteTime(clusterMap *cluster.Map) (timeEpoch uint64, writtenMs int64) {
	if !clusterMap.Supports(release.LoggedTimeEpochs) {
		return 0, 0
	}
	return clusterMap.Header.TimeEpoch, s.config.Clock.Now().UnixMilli()
}

// writeRows stores the rows of view, describes them in manifest, and returns their digest.
func (s *Service) writeRows(ctx context.Context, view *replication.View, manifest *backuppb.Manifest) ([]byte, error) {
	descriptor, applied, err := view.ReadChangeDigest()
	if err != nil {
		return nil, err
	}
	manifest.Span = GetKeySpan(descriptor)
	manifest.CellId = descriptor.CellId
	manifest.Position = makePosition(descriptor, applied.Index)
	manifest.Digest = applied.Value
	var rows, firstKey, lastKey []byte
	writeChunk := func() error {
		pause := time.Duration(len(rows)) * time.Second / checkpointBytesPerSecond
		startTime := time.Now()
		location, err := s.appendAndVerify(ctx, s.rowWriter, RowsLabel, rows)
		manifest.Chunks = append(manifest.Chunks, &backuppb.Chunk{ExtentId: location.ExtentID, Block: location.Block, FirstKey: firstKey, LastKey: bytes.Clone(lastKey)})
		s.checkpointBytes.Add(float64(len(rows)))
		rows = rows[:0]
		timing.Sleep(ctx, pause-time.Since(startTime))
		return err
	}
	digest, err := s.scanRows(ctx, view, func(key, value []byte) error {
		if len(rows) == 0 {
			firstKey = bytes.Clone(key)
		}
		lastKey = append(lastKey[:0], key...)
		rows = s.AppendRow(rows, replication.Change{Kind: replication.ChangeSet, Key: key, Value: value})
		if len(rows) < ChunkBytes {
			return nil
		}
		return writeChunk()
	})
	if err != nil || len(rows) == 0 {
		return digest, err
	}
	return digest, writeChunk()
}

// sharedWriter serializes the appends of a batch of checkpoints. Extents are sealed only between batches.
type sharedWriter struct {
	*archive.Writer
	// appendSemaphore is held across network calls. Unlike a mutex, a channel lets a simulated clock advance.
	appendSemaphore chan struct{}
}

func newSharedWriter(config archive.WriterConfig, kind cluster.ExtentKind) *sharedWriter {
	return &sharedWriter{Writer: archive.NewWriter(config, kind), appendSemaphore: make(chan struct{}, 1)}
}

func (w *sharedWriter) appendMessage(ctx context.Context, label string, message []byte) (archive.Location, error) {
	w.appendSemaphore <- struct{}{}
	defer func() { <-w.appendSemaphore }()
	return w.Append(ctx, label, message)
}

// appendAndVerify stores message, and reads it back from the drives as a recovery would.
func (s *Service) appendAndVerify(ctx context.Context, writer *sharedWriter, label string, message []byte) (archive.Location, error) {
	location, err := writer.appendMessage(ctx, label, message)
	if err != nil {
		return location, err
	}
	stored, err := archive.ReadMessage(ctx, s.config.Drives, locateOnlineShards(s.config, location.ExtentID), location.Block)
	if err == nil && !bytes.Equal(stored, message) {
		err = fmt.Errorf("the message at block %d of extent %#x differs from what was written", location.Block, location.ExtentID)
	}
	return location, err
}

// locateOnlineShards omits the drives for which a read would only wait.
func locateOnlineShards(config Config, extentID uint64) []drive.Shard {
	clusterMap := config.Source.Map()
	return slices.DeleteFunc(extent.LocateShards(clusterMap, extentID), func(shard drive.Shard) bool {
		return !clusterMap.IsDriveOnline(shard.DriveID) || !config.Drives.IsReachable(shard.NodeID)
	})
}
