package server

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/control/rewrite"
	"github.com/tristore/tristore/internal/control/schedule"
	"github.com/tristore/tristore/internal/control/state"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/timing"
)

// allocatorLifetime is how long an allocator's view of open extents and drive usage is reused.
const allocatorLifetime = time.Second

// leader holds everything that exists for one term of leadership.
type leader struct {
	*Server
	host       *replication.Host
	liveness   *liveness
	timeSource *timeSource

	// confirmationTime is the end of the last successful confirmLeadership.
	confirmationTime atomic.Pointer[time.Time]

	sequenceCheck sequenceCheck
	witnesses     witnessTable

	updates         control.UpdateCache
	updateAdmission updateAdmission
	progress        progressWindow
	// busyMaintainers holds the nodes with repair work, or nil if they are unknown.
	busyMaintainers atomic.Pointer[map[uint32]bool]
	rewrites        *rewrite.Queue
	// finishedScrubMs is that of state.Lister.
	finishedScrubMs atomic.Int64

	// largeChangeToken is full while a large change of a bucket is admitted; see admitBucketChange.
	largeChangeToken chan struct{}

	membershipWake chan struct{}
	placementWake  chan struct{}
	growthWake     chan struct{}

	allocatorMutex   sync.Mutex
	allocator        *schedule.Allocator
	allocatorVersion uint64
	allocatorTime    time.Time
}

// startLeader runs a leader until the returned function is called.
func (s *Server) startLeader(ctx context.Context, host *replication.Host) (stop func()) {
	l := &leader{
		Server: s, host: host,
		membershipWake: make(chan struct{}, 1), placementWake: make(chan struct{}, 1), growthWake: make(chan struct{}, 1),
		sequenceCheck: sequenceCheck{finished: make(chan struct{})}, largeChangeToken: make(chan struct{}, 1),
	}
	ctx, cancel := context.WithCancel(ctx)
	var goroutines sync.WaitGroup
	goroutines.Go(func() {
		// The read returns once every command of earlier terms is applied.
		for l.confirmLeadership(ctx) != nil || l.loadTimeSource(ctx) != nil {
			if !timing.Sleep(ctx, control.RetryInterval) {
				return
			}
		}
		l.liveness, l.rewrites = newLiveness(), rewrite.NewQueue()
		s.leader.Store(l)
		s.metrics.isLeader.Set(1)
		s.logger.Info("leading the control group", "map_version", l.getMap().Version)
		goroutines.Go(func() { l.renewConfirmation(ctx) })
		goroutines.Go(func() { l.runTimeRecords(ctx) })
		goroutines.Go(func() { l.checkSequences(ctx) })
		goroutines.Go(func() { l.runSlotChanges(ctx) })
		goroutines.Go(func() { l.runGrowth(ctx) })
		goroutines.Go(func() { l.runRepairSurveys(ctx) })
		goroutines.Go(func() { l.runKeyRing(ctx) })
		l.runMembership(ctx)
	})
	return func() {
		cancel()
		goroutines.Wait()
		s.leader.Store(nil)
		s.metrics.reset()
	}
}

func (l *leader) getMap() *cluster.Map { return l.machine.Load().Map() }

// confirmLeadership returns once the local map includes every command committed before the call.
func (l *leader) confirmLeadership(ctx context.Context) error {
	confirmed := make(chan error, 1)
	l.host.ReadIndexAsync(control.GroupID, func(err error) { confirmed <- err })
	select {
	case err := <-confirmed:
		if err == nil {
			l.confirmationTime.Store(new(time.Now()))
		}
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// readExtents calls read with a linearizable view of the extent table.
func (l *leader) readExtents(ctx context.Context, read func(state.Lister) error) error {
	view, err := l.host.Read(ctx, control.GroupID)
	if err != nil {
		return err
	}
	defer view.Close()
	m := l.getMap()
	lease := cluster.Duration(m.Settings().WriterLeaseMs)
	return read(state.Lister{
		Reader: view, Map: m, NowMs: l.timeSource.Now().UnixMilli(), FinishedScrubMs: l.finishedScrubMs.Load(),
		IsWriterDead: func(writerID uint64) bool { return l.liveness.isWriterDead(writerID, lease) },
	})
}

func (l *leader) propose(ctx context.Context, command *controlpb.Command) (*controlpb.Result, error) {
	command.FormatVersion, command.NowMs = state.FormatVersion, l.timeSource.Now().UnixMilli()
	if err := l.encryptSecrets(command); err != nil {
		return nil, err
	}
	if command.Checksum == 0 && l.getMap().Supports(release.CommandChecksums) {
		command.Checksum = command.ComputeChecksum()
	}
	encoded, err := command.MarshalVT()
	if err != nil {
		return nil, fmt.Errorf("encode a control command: %w", err)
	}
	if _, err := state.DecodeCommand(encoded); err != nil {
		return nil, fmt.Errorf("%w: %w", control.ErrInvalidRequest, err)
	}
	result, err := l.host.Propose(ctx, control.GroupID, encoded)
	if err != nil {
		return nil, fmt.Errorf("propose a control command of %d bytes: %w", len(encoded), err)
	}
	if err, isDamaged := result.(error); isDamaged {
		l.logger.Error("a control command was damaged in memory; check the memory of this node and of the sender", "error", err)
		return nil, err
	}
	return result.(*controlpb.Result), nil
}

// commitChange proposes a scheduler's change, logs it, and reports whether it took effect. The
// schedulers plan again after a failure.
func (l *leader) commitChange(ctx context.Context, change *clusterpb.MapUpdate) bool {
	if change.SizeVT() == 0 {
		return false
	}
	previous := l.getMap()
	result, err := l.propose(ctx, &controlpb.Command{Operation: &controlpb.Command_ChangeMap{ChangeMap: change}})
	switch {
	case err != nil || result.Code == controlpb.Result_MAP_CONFLICT:
		l.logger.Debug("a scheduled map change did not commit", "error", err, "detail", result.GetDetail())
		return false
	case result.Code != controlpb.Result_OK:
		l.logger.Error("the control state rejected a scheduled map change", "error", control.ConvertResult(result))
		return false
	}
	logChange(l.logger, previous, change)
	return true
}

func (l *leader) buildObservation() *schedule.Observation {
	m, summaries := l.machine.Load().Snapshot()
	observation := l.liveness.buildObservation(m)
	observation.Summaries, observation.NowMs = summaries, l.timeSource.Now().UnixMilli()
	return observation
}

func (l *leader) chooseGroups(allocation *controlpb.Allocation) []uint32 {
	l.allocatorMutex.Lock()
	defer l.allocatorMutex.Unlock()
	if l.allocatorVersion != l.getMap().Version || time.Since(l.allocatorTime) > allocatorLifetime {
		observation := l.buildObservation()
		previous := l.allocator
		l.allocator = schedule.NewAllocator(observation, newRandom())
		l.allocator.InheritReservations(previous)
		l.allocatorVersion, l.allocatorTime = observation.Map.Version, time.Now()
	}
	return l.allocator.ChooseGroups(allocation)
}

func newRandom() *rand.Rand { return rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())) }
