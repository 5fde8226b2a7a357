package replication

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	pb "github.com/tristore/tristore/internal/replication/replicationpb"
	"github.com/tristore/tristore/internal/rpc"
	"github.com/tristore/tristore/internal/timing"
)

const (
	// maxTwoSiteReadAttempts bounds the repetitions of a read whose result concurrent commands change.
	maxTwoSiteReadAttempts = 8
	secondReadTimeout      = 5 * time.Second
	// A replica that has not reached the requested index after maxApplyWait refuses, so that another is asked.
	maxApplyWait      = 500 * time.Millisecond
	applyPollInterval = 5 * time.Millisecond
	// maxQueuedDisputes bounds the groups that wait for a consistency check.
	maxQueuedDisputes = 1024
)

// ErrReplicasDisagree reports that two replicas returned different results for the same state.
var ErrReplicasDisagree = errors.New("replicas disagree")

// TwoSiteQuery defines a read whose result must not rest on one replica.
type TwoSiteQuery[Query, Result rpc.Message] struct {
	// Method carries the query from the leader to the second replica.
	Method    rpc.Method[*pb.SecondReadRequest, *pb.SecondReadResponse]
	NewQuery  func() Query
	NewResult func() Result
	// Evaluate computes the result from the rows of view alone.
	Evaluate func(view *View, query Query) (Result, error)
	// Reconcile returns what both results show, or false if they conflict. It modifies neither.
	Reconcile func(first, second Result) (agreed Result, ok bool)
}

// TwoSiteReader serves linearizable reads on which replicas in two sites agree (I14).
//
// The leader evaluates the query after a ReadIndex. It then asks a replica in another site to evaluate
// it at the same or a later applied index, and returns what both results show. Every quorum spans two
// sites, so such a replica exists whenever the group has a leader.
//
// A command between the two indexes can make correct results conflict. The leader therefore repeats the
// exchange, keeps a view after each entry, and reads in the one that has the second replica's index. If
// the results conflict at one index, one of the two replicas has wrong rows, and the group is disputed: its reads
// fail until a consistency check has compared all replicas and marked the minority for replacement.
type TwoSiteReader[Query, Result rpc.Message] struct {
	host           *Host
	definition     TwoSiteQuery[Query, Result]
	disputedGroups sync.Map // The keys are the group IDs that are in disputes or are being checked.
	disputes       chan uint64
	cancel         context.CancelFunc
	checker        sync.WaitGroup
}

// NewTwoSiteReader starts to answer definition.Method. Close the reader before host.
func NewTwoSiteReader[Query, Result rpc.Message](host *Host, definition TwoSiteQuery[Query, Result]) *TwoSiteReader[Query, Result] {
	ctx, cancel := context.WithCancel(host.ctx)
	t := &TwoSiteReader[Query, Result]{
		host: host, definition: definition, disputes: make(chan uint64, maxQueuedDisputes), cancel: cancel,
	}
	definition.Method.Handle(host.config.Transport, t.handleSecondRead)
	t.checker.Go(func() { t.checkDisputedGroups(ctx) })
	return t
}

// Close stops answering, and ends a running consistency check.
func (t *TwoSiteReader[Query, Result]) Close() {
	t.definition.Method.Unregister(t.host.config.Transport)
	t.cancel()
	t.checker.Wait()
}

// Read must be called on the leader. It fails with the errors of Host.Read, with ErrReplicasDisagree,
// or because no replica in another site answered.
func (t *TwoSiteReader[Query, Result]) Read(ctx context.Context, groupID uint64, query Query) (Result, error) {
	var none Result
	for attempt := range maxTwoSiteReadAttempts {
		if _, isDisputed := t.disputedGroups.Load(groupID); isDisputed {
			return none, fmt.Errorf("group %d: %w", groupID, ErrReplicasDisagree)
		}
		view, err := t.host.Read(ctx, groupID)
		if err != nil {
			return none, err
		}
		compare := t.compareAtOwnIndex
		if attempt > 0 {
			compare = t.compareAtIndexOfPeer
		}
		if agreed, err := compare(ctx, view, query); !errors.Is(err, errStateChanged) {
			return agreed, err
		}
	}
	return none, fmt.Errorf("%w: the result in group %d changed during each of %d reads", ErrOverloaded, groupID, maxTwoSiteReadAttempts)
}

// compareAtOwnIndex closes view. It returns errStateChanged for a conflict, because the second replica may be ahead.
func (t *TwoSiteReader[Query, Result]) compareAtOwnIndex(ctx context.Context, view *View, query Query) (agreed Result, err error) {
	descriptor := view.Descriptor()
	applied, indexErr := view.LoadAppliedPosition()
	first, err := t.definition.Evaluate(view, query)
	view.Close()
	if err := errors.Join(indexErr, err); err != nil {
		return agreed, err
	}
	second, err := t.readInOtherSite(ctx, descriptor, applied.Index, query)
	if err != nil {
		return agreed, err
	}
	if reconciled, ok := t.definition.Reconcile(first, second.result); ok {
		return reconciled, nil
	}
	return agreed, errStateChanged
}

// compareAtIndexOfPeer closes current. It evaluates query at the later index at which the second replica has, and
// returns errStateChanged if it has no view of that index.
func (t *TwoSiteReader[Query, Result]) compareAtIndexOfPeer(ctx context.Context, current *View, query Query) (agreed Result, err error) {
	groupID := current.Descriptor().GroupId
	current.Close()
	var second secondRead[Result]
	askPeer := func(descriptor *Descriptor, applied *pb.LogPosition) (_ *pb.LogPosition, err error) {
		second, err = t.readInOtherSite(ctx, descriptor, applied.Index, query)
		return cmp.Or(second.applied, applied), err
	}
	err = t.host.visitViewAtPeerIndex(ctx, groupID, askPeer, func(view *View, applied *pb.LogPosition) error {
		first, err := t.definition.Evaluate(view, query)
		if err != nil {
			return err
		}
		if reconciled, ok := t.definition.Reconcile(first, second.result); ok {
			agreed = reconciled
			return nil
		}
		if applied.Index != second.applied.GetIndex() {
			return errStateChanged
		}
		t.reportDisagreement(groupID, second.nodeID)
		return fmt.Errorf("group %d, node %d: %w", groupID, second.nodeID, ErrReplicasDisagree)
	})
	if errors.Is(err, errRecordingEnded) {
		err = errStateChanged
	}
	return agreed, err
}

// secondRead is the answer of the second replica. applied is nil if its release does not report it.
type secondRead[Result any] struct {
	result  Result
	applied *pb.LogPosition
	nodeID  uint32
}

// readInOtherSite returns the result of the first replica outside this store's site that answers.
func (t *TwoSiteReader[Query, Result]) readInOtherSite(ctx context.Context, descriptor *Descriptor, minAppliedIndex uint64, query Query) (second secondRead[Result], err error) {
	transport := t.host.config.Transport
	encoded, err := encodeQueryMessage(query)
	if err != nil {
		return second, err
	}
	ownIndex := slices.IndexFunc(descriptor.Replicas, func(member *pb.Replica) bool { return member.NodeId == transport.NodeID() })
	if ownIndex < 0 {
		return second, &NotLeaderError{GroupID: descriptor.GroupId}
	}
	failures := []error{fmt.Errorf("no replica of group %d in another site answered at index %d", descriptor.GroupId, minAppliedIndex)}
	for _, member := range t.host.peerTable.shuffleMembers(descriptor) {
		if member.Site == descriptor.Replicas[ownIndex].Site || !transport.IsReachable(member.NodeId) {
			continue
		}
		request := &pb.SecondReadRequest{GroupId: descriptor.GroupId, StoreId: member.StoreId, MinAppliedIndex: minAppliedIndex, Query: encoded}
		callContext, cancel := context.WithTimeout(ctx, secondReadTimeout)
		response, err := t.definition.Method.Call(callContext, transport, member.NodeId, rpc.LaneMetadata, request)
		cancel()
		if err == nil {
			second = secondRead[Result]{t.definition.NewResult(), response.Applied, member.NodeId}
			return second, second.result.UnmarshalVT(response.Result)
		}
		failures = append(failures, err)
	}
	return second, errors.Join(failures...)
}

// shuffleMembers returns the replicas of descriptor in random order, except that those of silent stores are last.
func (t *peerTable) shuffleMembers(descriptor *Descriptor) []*pb.Replica {
	var responsive, silent []*pb.Replica
	for _, i := range rand.Perm(len(descriptor.Replicas)) {
		member := descriptor.Replicas[i]
		if t.isListedAsSilent(member.NodeId) {
			silent = append(silent, member)
		} else {
			responsive = append(responsive, member)
		}
	}
	return append(responsive, silent...)
}

func (t *TwoSiteReader[Query, Result]) handleSecondRead(ctx context.Context, request *pb.SecondReadRequest) (*pb.SecondReadResponse, error) {
	if request.StoreId != t.host.StoreID() {
		return nil, fmt.Errorf("the store has ID %016x, expected %016x", t.host.StoreID(), request.StoreId)
	}
	query := t.definition.NewQuery()
	if err := query.UnmarshalVT(request.Query); err != nil {
		return nil, fmt.Errorf("decode a query of group %d: %w", request.GroupId, err)
	}
	view, err := t.host.readAtIndex(ctx, request.GroupId, request.MinAppliedIndex)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	applied, indexErr := view.LoadAppliedPosition()
	result, err := t.definition.Evaluate(view, query)
	if err := errors.Join(indexErr, err); err != nil {
		return nil, err
	}
	encoded, err := encodeQueryMessage(result)
	return &pb.SecondReadResponse{Result: encoded, Applied: applied}, err
}

// readAtIndex returns a view of the local replica, leader or not, that includes minAppliedIndex.
func (h *Host) readAtIndex(ctx context.Context, groupID, minAppliedIndex uint64) (*View, error) {
	ctx, cancel := context.WithTimeout(ctx, maxApplyWait)
	defer cancel()
	if status, _ := h.Status(groupID); status.AppliedIndex < minAppliedIndex {
		h.fetchCommitIndex(ctx, groupID)
	}
	for {
		view, err := h.ReadLocal(groupID)
		if err != nil {
			return nil, err
		}
		// A split is stored before its descriptor is published. Meanwhile the view still owns the children's keys.
		stored, appliedIndex, err := view.ReadPosition()
		if err == nil && appliedIndex >= minAppliedIndex && stored.Generation == view.Descriptor().Generation {
			return view, nil
		}
		view.Close()
		if err != nil {
			return nil, err
		}
		if !timing.Sleep(ctx, applyPollInterval) {
			return nil, fmt.Errorf("group %d has applied index %d, expected at least %d", groupID, appliedIndex, minAppliedIndex)
		}
	}
}

// fetchCommitIndex makes a follower apply the committed commands, of which it would otherwise learn with the
// next entry or tick. It ignores errors, because the caller checks the applied index.
func (h *Host) fetchCommitIndex(ctx context.Context, groupID uint64) {
	finished := make(chan struct{})
	h.ReadAnyReplicaAsync(groupID, allRows{}, func(error) { close(finished) })
	select {
	case <-finished:
	case <-ctx.Done():
	}
}

func encodeQueryMessage(message rpc.Message) ([]byte, error) {
	encoded := make([]byte, message.SizeVT())
	_, err := message.MarshalToSizedBufferVT(encoded)
	return encoded, err
}

func (t *TwoSiteReader[Query, Result]) reportDisagreement(groupID uint64, nodeID uint32) {
	t.host.metrics.disagreements.Inc()
	_, wasDisputed := t.disputedGroups.LoadOrStore(groupID, struct{}{})
	if wasDisputed {
		return
	}
	t.host.config.Logger.Error("replicas in two sites disagree; comparing all replicas of the group", "group_id", groupID, "other_node_id", nodeID)
	select {
	case t.disputes <- groupID:
	default: // The next disagreement queues the group again.
		t.disputedGroups.Delete(groupID)
	}
}

func (t *TwoSiteReader[Query, Result]) checkDisputedGroups(ctx context.Context) {
	for {
		select {
		case groupID := <-t.disputes:
			t.host.checks.runScheduledCheck(ctx, groupID, nil)
			t.disputedGroups.Delete(groupID)
		case <-ctx.Done():
			return
		}
	}
}
