package server

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/control/schedule"
	"github.com/tristore/tristore/internal/control/state"
	"github.com/tristore/tristore/internal/release"
)

const (
	progressSampleInterval = 2 * time.Second
	progressSampleCount    = 30
)

type progressSample struct {
	takenAt                    time.Time
	repaired, copied, scrubbed uint64
}

// progressWindow derives rates from the cumulative block counts of the group summaries and of the running tasks.
type progressWindow struct {
	mutex   sync.Mutex
	samples []progressSample
}

func (w *progressWindow) addSample(observation *schedule.Observation) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.samples) > 0 && time.Since(w.samples[len(w.samples)-1].takenAt) < progressSampleInterval {
		return
	}
	partial := observation.SumPartialProgress()
	sample := progressSample{takenAt: time.Now(), repaired: partial.RepairedBlocks, copied: partial.CopiedBlocks}
	for _, summary := range observation.Summaries {
		sample.repaired += summary.RepairedBlocks
		sample.copied += summary.CopiedBlocks
		sample.scrubbed += summary.ScrubbedBlocks
	}
	if w.samples = append(w.samples, sample); len(w.samples) > progressSampleCount {
		w.samples = slices.Delete(w.samples, 0, 1)
	}
}

// computeRates returns blocks per second. Each rate is measured from the last sample before that
// kind of work began, so that an idle period does not lower it.
func (w *progressWindow) computeRates() (repair, copy, scrub float64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	computeRate := func(getCount func(progressSample) uint64) float64 {
		firstChange := slices.IndexFunc(w.samples, func(sample progressSample) bool { return getCount(sample) != getCount(w.samples[0]) })
		if firstChange < 0 {
			return 0
		}
		first, last := w.samples[firstChange-1], w.samples[len(w.samples)-1]
		// A count falls when a running task fails.
		return max(0, float64(getCount(last))-float64(getCount(first))) / last.takenAt.Sub(first.takenAt).Seconds()
	}
	return computeRate(func(sample progressSample) uint64 { return sample.repaired }),
		computeRate(func(sample progressSample) uint64 { return sample.copied }),
		computeRate(func(sample progressSample) uint64 { return sample.scrubbed })
}

func recordOpenEpoch(status *controlpb.Status, row *clusterpb.Extent, isAbandoned bool) {
	if status.OpenEpochs == nil {
		status.OpenEpochs = map[uint32]*controlpb.OpenEpochs{}
	}
	groupID := cluster.ExtentGroupID(row.Id)
	epochs := cmp.Or(status.OpenEpochs[groupID], &controlpb.OpenEpochs{Oldest: row.Epoch})
	epochs.Oldest = min(epochs.Oldest, row.Epoch)
	if !isAbandoned {
		epochs.OldestInUse = min(cmp.Or(epochs.OldestInUse, row.Epoch), row.Epoch)
	}
	status.OpenEpochs[groupID] = epochs
}

// findWritersWithEmptySpares returns the writers whose current heartbeats state that. Any other may have lost control, and written one.
func (l *liveness) findWritersWithEmptySpares() map[uint64]bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	writerIDs := map[uint64]bool{}
	for _, record := range l.nodes {
		writerIDs[record.heartbeat.WriterId] = !record.heartbeat.HasWrittenSpare && time.Since(record.receivedAt) < 3*control.MaxHeartbeatInterval
	}
	return writerIDs
}

// countSparesAsWritten returns a copy of summary in which the spares are ordinary open extents, which the guards protect.
func countSparesAsWritten(summary *clusterpb.GroupSummary) *clusterpb.GroupSummary {
	summary = summary.CloneVT()
	for _, class := range summary.Classes {
		class.IsSpare = false
	}
	return summary
}

func (l *leader) getStatus(ctx context.Context, _ *controlpb.StatusRequest) (*controlpb.Status, error) {
	status := &controlpb.Status{LeaderNodeId: l.transport.NodeID(), ClusterTimeMs: time.Duration(l.timeSource.ReadNs()).Milliseconds()}
	idleWriters, hasWrittenSpare := l.liveness.findWritersWithEmptySpares(), map[uint32]bool{}
	err := l.readExtents(ctx, func(lister state.Lister) (err error) {
		if status.OldestScrubMs, err = lister.FindOldestScrub(); err != nil {
			return err
		}
		if requestedMs := lister.Map.Header.ScrubRequestedMs; status.OldestScrubMs == 0 || status.OldestScrubMs > requestedMs {
			l.finishedScrubMs.Store(requestedMs)
		}
		return lister.VisitOpenExtents(func(row *clusterpb.Extent, isAbandoned bool) {
			if isAbandoned {
				status.AbandonedExtentCount++
			}
			isEmpty := row.IsSpare && idleWriters[row.WriterId]
			if row.IsSpare && !isEmpty {
				hasWrittenSpare[cluster.ExtentGroupID(row.Id)] = true
			}
			if lister.Map.Supports(release.DownEpochs) && !isEmpty && !row.HasProvisionalSeal {
				recordOpenEpoch(status, row, isAbandoned)
			}
		})
	})
	if err != nil {
		return nil, err
	}
	observation := l.buildObservation()
	status.MapVersion = observation.Map.Version
	status.WallTimeMs = time.Duration(l.timeSource.readWallTimeNs(observation.Map)).Milliseconds()
	for groupID, summary := range observation.Summaries {
		if hasWrittenSpare[groupID] {
			summary = countSparesAsWritten(summary)
		}
		status.Groups = append(status.Groups, summary)
	}
	if overdueWork := l.overdueWork.Load(); overdueWork != nil && observation.Map.Supports(release.OverdueWork) {
		status.OverdueWork = *overdueWork
	}
	status.PartialProgress = observation.SumPartialProgress()
	status.RepairRate, status.CopyRate, status.ScrubRate = l.progress.computeRates()
	for nodeID, node := range observation.Nodes {
		status.Nodes = append(status.Nodes, &controlpb.NodeStatus{
			Id: nodeID, SilenceMs: node.Silence.Milliseconds(), LastHeartbeat: node.Heartbeat,
			ClockOffsetMs: l.timeSource.computeOffset(nodeID).Milliseconds(),
		})
	}
	if replica, found := l.host.Status(control.GroupID); found {
		status.VoterNodeIds = replica.Descriptor.VoterNodeIDs()
	}
	return status, nil
}
