package indexserver

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/rangestate"
	"github.com/tristore/tristore/internal/replication"
)

// maxResponseBytes bounds a response, apart from its last result. The client repeats the other reads.
const maxResponseBytes = 8 << 20

func (s *Server) handleRead(ctx context.Context, request *indexpb.ReadBatch) (*indexpb.Response, error) {
	if err := s.host.CheckCaller(ctx); err != nil {
		return nil, err
	}
	if leaderID := request.RelayToNodeId; leaderID != 0 {
		request.RelayToNodeId = 0
		return relay(ctx, s, indexpb.ReadMethod, leaderID, request, request.Reads), nil
	}
	if request.FencedIncarnation > s.fencedIncarnation.Load() {
		return newResponse(len(request.Reads)), nil
	}
	if slices.ContainsFunc(request.Reads, precedesDeletion) {
		return s.readInTwoSites(ctx, request.Reads), nil
	}
	response := newResponse(len(request.Reads))
	batch := &readBatch{server: s, request: request, response: response, remainingBytes: maxResponseBytes}
	if err := batch.serveShares(ctx, s.divideReads(ctx, request)); err != nil {
		return nil, err
	}
	response.IsStoreSlow = s.host.IsSlow()
	addRoutes(s, request.Reads, response)
	if len(request.Reads) == 1 {
		read := request.Reads[0]
		addFollowingRoutes(s.host, indexkey.Span{Start: read.Key, End: indexkey.PrefixEnd(read.Prefix)}, response.Results[0], response)
	}
	return response, nil
}

// divideReads returns the shares that this store can serve. Only those that it leads count as its load.
func (s *Server) divideReads(ctx context.Context, request *indexpb.ReadBatch) []*rangeShare {
	ledShares := divideByRange(s.host, s.config.Transport.NodeID(), request.Reads)
	s.countRequest(ctx, ledShares)
	if !request.AllowsFollower || !hasReadSets(request) {
		return ledShares
	}
	return divideByReplica(s.host, request.Reads, matchAnyReplica)
}

// hasReadSets reports whether a rangestate.ReadSet can describe every read of request.
func hasReadSets(request *indexpb.ReadBatch) bool {
	return !slices.ContainsFunc(request.Reads, func(read *indexpb.Read) bool { return !read.Kind.AllowsFollower() })
}

// confirmShare calls done once the local rows are current for the reads of share.
func (s *Server) confirmShare(request *indexpb.ReadBatch, share *rangeShare, done func(error)) {
	if !hasReadSets(request) {
		s.host.ReadIndexAsync(share.descriptor.GroupId, done)
		return
	}
	readSet := new(rangestate.ReadSet)
	for _, i := range share.indexes {
		readSet.Add(request.Reads[i])
	}
	s.host.ReadAnyReplicaAsync(share.descriptor.GroupId, readSet, done)
}

// readBatch is a request whose shares are served concurrently. Each share writes only its own results.
type readBatch struct {
	server   *Server
	request  *indexpb.ReadBatch
	response *indexpb.Response

	mutex          sync.Mutex
	remainingBytes int
	storeError     error
}

// serveShares returns shortly before the client's timeout at the latest.
func (b *readBatch) serveShares(ctx context.Context, shares []*rangeShare) error {
	replyContext, cancel := context.WithTimeout(ctx, computeReplyTimeout(ctx))
	defer cancel()
	var others sync.WaitGroup
	for i, share := range shares {
		isCurrent := make(chan error, 1)
		b.server.confirmShare(b.request, share, func(err error) { isCurrent <- err })
		if i < len(shares)-1 {
			others.Go(func() { b.serveShare(replyContext, share, isCurrent) })
		} else {
			b.serveShare(replyContext, share, isCurrent)
		}
	}
	others.Wait()
	return cmp.Or(b.storeError, ctx.Err())
}

func (b *readBatch) serveShare(ctx context.Context, share *rangeShare, isCurrent <-chan error) {
	s := b.server
	select {
	case err := <-isCurrent:
		if err != nil {
			setStatus(b.response, share.indexes, convertError(err))
			return
		}
	case <-ctx.Done():
		setStatus(b.response, share.indexes, indexpb.Status_UNKNOWN)
		return
	}
	active := s.findActiveRange(share.descriptor)
	if plan := active.recordReads(b.request.Reads, share.indexes); plan != nil && share.isLeader {
		s.startSplitByLoad(active, plan, rangeRates{reads: plan.OfferedRate})
	}
	s.metrics.reads.Add(float64(len(share.indexes)))
	b.readShare(ctx, share)
}

// readShare fills in the results of share from the local rows.
func (b *readBatch) readShare(ctx context.Context, share *rangeShare) {
	if b.request.NeedsDigests {
		b.readWithCrossCheck(ctx, share)
	} else if view, err := b.server.host.ReadLocal(share.descriptor.GroupId); err == nil {
		defer view.Close()
		_ = b.readRows(view, share.indexes) // The error is in storeError.
	}
}

// readRows replaces the results at indexes by those of view.
func (b *readBatch) readRows(view *replication.View, indexes []int) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	rangeID := view.Descriptor().GroupId
	reader := rangestate.NewReader(view)
	for _, i := range indexes {
		read, result := b.request.Reads[i], b.response.Results[i]
		b.remainingBytes += len(result.Row) + result.Details.SizeVT()
		*result = indexpb.Result{}
		if err := readWithinBudget(reader, read, result, &b.remainingBytes); err != nil {
			b.server.config.Logger.Error("index read failed", "range", rangeID, "error", err)
			b.storeError = err
			return err
		}
		if read.Kind == indexpb.Read_GET_EPOCH_FLOOR && result.Status == indexpb.Status_OK {
			status, _ := b.server.host.Status(rangeID)
			status.Descriptor = view.Descriptor()
			result.Details.Route = buildRoute(status)
		}
	}
	return nil
}

// handlePeek serves reads from the local replicas, however stale they are. A result with a digest is cross-checked too.
func (s *Server) handlePeek(ctx context.Context, request *indexpb.ReadBatch) (*indexpb.Response, error) {
	response := newResponse(len(request.Reads))
	batch := &readBatch{server: s, request: request, response: response, remainingBytes: maxResponseBytes}
	for _, share := range divideByReplica(s.host, request.Reads, matchAnyReplica) {
		batch.readShare(ctx, share)
	}
	return response, batch.storeError
}

func matchAnyReplica(replication.ReplicaStatus) bool { return true }
