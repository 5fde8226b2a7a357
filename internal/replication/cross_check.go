package replication

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	pb "github.com/tristore/tristore/internal/replication/replicationpb"
	"github.com/tristore/tristore/internal/rpc"
)

// maxDisagreeingPeers is the number of replicas that must contradict a result before the local one counts as wrong.
const maxDisagreeingPeers = 2

var errStateChanged = errors.New("the replicas have no state in common")

// CrossCheckMethod carries the requests of a CrossChecker.
type CrossCheckMethod = rpc.Method[*pb.CrossCheckRequest, *pb.CrossCheckResponse]

// CrossChecker makes sure that no result rests on the memory of one store (I14).
//
// The replica that serves a read evaluates it as usual. It then asks a peer, in its own site if possible, for the digest of the
// peer's own result. The peer first applies every entry that the serving replica had applied, so its state is no older. If the
// digests are equal, the result is correct as long as one of the two replicas is.
//
// The peer can be ahead, so different digests prove nothing. The serving replica then records a view after each entry, asks
// again, and evaluates the read in the view that has the peer's applied index. This ends however often the rows change.
// Different digests at one index prove that one of the two is wrong. The serving replica then requests a consistency
// check, which replaces the wrong rows, and asks another peer. If that disagrees too, the read fails.
//
// For an entry, every replica keeps a digest of its results for some seconds, and the one that returns them asks a peer whether it has the same.
//
// See journal/cross-checks.md.
type CrossChecker struct {
	host   *Host
	method CrossCheckMethod
	// digestResults returns the digest of the result of each query in view.
	digestResults func(view *View, queries [][]byte) ([]uint64, error)
	// histories has the *peerHistory by node ID.
	histories sync.Map
	// averageLatency is that of the answered requests, in nanoseconds.
	averageLatency atomic.Int64
}

// NewCrossChecker starts to answer method. Close the checker before host.
func NewCrossChecker(host *Host, method CrossCheckMethod, digestResults func(view *View, queries [][]byte) ([]uint64, error)) *CrossChecker {
	c := &CrossChecker{host: host, method: method, digestResults: digestResults}
	method.Handle(host.config.Transport, c.handleRequest)
	return c
}

// Close stops answering.
func (c *CrossChecker) Close() { c.method.Unregister(c.host.config.Transport) }

// ReadEvaluator computes and keeps the results of the queries at indexes, in place of earlier ones. It returns their
// digests, with zero for a query that has no result to check.
type ReadEvaluator func(view *View, indexes []int) (digests []uint64, err error)

// checkedRead is the state of one call of CrossChecker.Read.
type checkedRead struct {
	*CrossChecker
	groupID  uint64
	queries  [][]byte
	evaluate ReadEvaluator
	// unconfirmed has the indexes of the queries whose latest results no peer has confirmed.
	unconfirmed []int
}

// Read evaluates queries on the local replica, which the caller has made current for them. After an error,
// it returns the indexes of the queries whose results must not be used.
func (c *CrossChecker) Read(ctx context.Context, groupID uint64, queries [][]byte, evaluate ReadEvaluator) (unconfirmed []int, err error) {
	read := &checkedRead{CrossChecker: c, groupID: groupID, queries: queries, evaluate: evaluate, unconfirmed: make([]int, len(queries))}
	for i := range queries {
		read.unconfirmed[i] = i
	}
	if err = read.compareLatestStates(ctx); err == nil && len(read.unconfirmed) > 0 {
		err = read.compareEqualStates(ctx)
	}
	return read.unconfirmed, err
}

func (r *checkedRead) compareLatestStates(ctx context.Context) error {
	view, applied, err := r.host.readWithPosition(r.groupID, 0)
	if err != nil {
		return err
	}
	descriptor := view.Descriptor()
	digests, err := r.evaluate(view, r.unconfirmed)
	view.Close()
	if err != nil {
		return err
	}
	response, _, err := r.askPeers(ctx, descriptor, r.buildRequest(applied), nil)
	if err != nil {
		return err
	}
	r.removeConfirmed(digests, response.Digests)
	return nil
}

func (r *checkedRead) compareEqualStates(ctx context.Context) error {
	return r.repeatUntilConfirmed(r.groupID, func(excludedIDs []uint32) (uint32, bool, error) {
		nodeID, err := r.compareAtIndexOfPeer(ctx, excludedIDs)
		return nodeID, len(r.unconfirmed) == 0, err
	})
}

// repeatUntilConfirmed reports each peer that compare finds to disagree, and excludes it from the next call.
func (c *CrossChecker) repeatUntilConfirmed(groupID uint64, compare func(excludedIDs []uint32) (nodeID uint32, isConfirmed bool, err error)) error {
	var disagreeingIDs []uint32
	for len(disagreeingIDs) < maxDisagreeingPeers {
		nodeID, isConfirmed, err := compare(disagreeingIDs)
		if err != nil || isConfirmed {
			return err
		}
		c.host.checks.reportDisagreement(groupID, nodeID)
		disagreeingIDs = append(disagreeingIDs, nodeID)
	}
	return fmt.Errorf("group %d, nodes %v: %w", groupID, disagreeingIDs, ErrReplicasDisagree)
}

// compareAtIndexOfPeer evaluates the unconfirmed queries at the index at which a peer has, and returns the node of that peer.
func (r *checkedRead) compareAtIndexOfPeer(ctx context.Context, excludedIDs []uint32) (uint32, error) {
	var response *pb.CrossCheckResponse
	var nodeID uint32
	askPeer := func(descriptor *Descriptor, applied *pb.LogPosition) (_ *pb.LogPosition, err error) {
		response, nodeID, err = r.askPeers(ctx, descriptor, r.buildRequest(applied), excludedIDs)
		return response.GetApplied(), err
	}
	err := r.host.visitViewAtPeerIndex(ctx, r.groupID, askPeer, func(view *View, applied *pb.LogPosition) error { return r.compareInView(view, applied, response) })
	return nodeID, err
}

func (r *checkedRead) compareInView(view *View, applied *pb.LogPosition, response *pb.CrossCheckResponse) error {
	if applied.Index != response.Applied.GetIndex() || view.Descriptor().Generation != response.Generation {
		return errStateChanged
	}
	digests, err := r.evaluate(view, r.unconfirmed)
	if err == nil {
		r.removeConfirmed(digests, response.Digests)
	}
	return err
}

func (r *checkedRead) buildRequest(applied *pb.LogPosition) *pb.CrossCheckRequest {
	request := &pb.CrossCheckRequest{GroupId: r.groupID, Applied: applied, Queries: make([][]byte, len(r.unconfirmed))}
	for j, i := range r.unconfirmed {
		request.Queries[j] = r.queries[i]
	}
	return request
}

// removeConfirmed takes both replicas' digests of the unconfirmed queries.
func (r *checkedRead) removeConfirmed(digests, peerDigests []uint64) {
	var remaining []int
	for j, i := range r.unconfirmed {
		if digests[j] != 0 && (j >= len(peerDigests) || digests[j] != peerDigests[j]) {
			remaining = append(remaining, i)
		}
	}
	r.unconfirmed = remaining
}

func (c *CrossChecker) handleRequest(ctx context.Context, request *pb.CrossCheckRequest) (*pb.CrossCheckResponse, error) {
	if request.StoreId != c.host.StoreID() {
		return nil, fmt.Errorf("the store has ID %016x, expected %016x", c.host.StoreID(), request.StoreId)
	}
	if err := c.host.waitUntilApplied(ctx, request.GroupId, request.Applied); err != nil {
		return nil, err
	}
	if request.EntryIndex != 0 {
		// An unverified replica applies entries too, and its rows can be a copy of the proposer's.
		status, _ := c.host.Status(request.GroupId)
		if !status.IsVerified {
			return nil, fmt.Errorf("the replica of group %d is unverified", request.GroupId)
		}
		outcome, err := c.host.outcomes.find(entryKey{request.GroupId, request.EntryIndex})
		return &pb.CrossCheckResponse{HasOutcome: err == nil && outcome.digest == request.Outcome, OriginNodeId: status.OriginNodeID}, err
	}
	view, applied, err := c.host.readWithPosition(request.GroupId, request.Applied.GetIndex())
	if err != nil {
		return nil, err
	}
	defer view.Close()
	status, _ := c.host.Status(request.GroupId)
	digests, err := c.digestResults(view, request.Queries)
	return &pb.CrossCheckResponse{Applied: applied, Generation: view.Descriptor().Generation, Digests: digests, OriginNodeId: status.OriginNodeID}, err
}

// readWithPosition is ReadLocal with the view's applied position. It fails if that is below minIndex, or below the
// applied index in memory: a store that has lost a whole batch must not make its peer confirm the older state.
func (h *Host) readWithPosition(groupID, minIndex uint64) (*View, *pb.LogPosition, error) {
	status, _ := h.Status(groupID)
	view, err := h.ReadLocal(groupID)
	if err != nil {
		return nil, nil, err
	}
	applied, err := view.LoadAppliedPosition()
	if minIndex = max(minIndex, status.AppliedIndex); err == nil && applied.Index < minIndex {
		err = fmt.Errorf("group %d has rows of index %d, expected at least %d", groupID, applied.Index, minIndex)
	}
	if err != nil {
		view.Close()
		return nil, nil, err
	}
	return view, applied, nil
}

// reportDisagreement asks the leader for a consistency check.
func (s *checkScheduler) reportDisagreement(groupID uint64, nodeID uint32) {
	h := s.host
	h.metrics.disagreements.Inc()
	h.inbox.postTask(func() {
		if r := h.replicaTable.byGroupID[groupID]; r != nil && h.tickCount >= r.comparer.nextComparisonRequestTick {
			r.getLogger().Error("another replica has another result at the same index; comparing all replicas of the group", "other_node_id", nodeID)
			r.comparer.requestComparison()
		}
	})
}
