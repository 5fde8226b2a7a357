package indexserver

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/rangestate"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/replication/replicationpb"
	"github.com/tristore/tristore/internal/rpc"
)

var crossCheckMethod = rpc.NewMethod[replicationpb.CrossCheckRequest, replicationpb.CrossCheckResponse](321, "index.CrossCheck", rpc.IndexNodes)

// readWithCrossCheck fills in the results of share that a second replica confirms. The client repeats the other reads.
func (b *readBatch) readWithCrossCheck(ctx context.Context, share *rangeShare) {
	queries := make([][]byte, len(share.indexes))
	for j, i := range share.indexes {
		queries[j] = b.request.Reads[i].Encode()
	}
	unconfirmed, err := b.server.crossChecker.Read(ctx, share.descriptor.GroupId, queries, func(view *replication.View, positions []int) ([]uint64, error) {
		indexes := make([]int, len(positions))
		for k, j := range positions {
			indexes[k] = share.indexes[j]
		}
		if err := b.readRows(view, indexes); err != nil {
			return nil, err
		}
		digests := make([]uint64, len(positions))
		for k, j := range positions {
			if result := b.response.Results[indexes[k]]; result.Status.NeedsDigest() {
				result.Digest = result.ComputeReadDigest(queries[j])
				digests[k] = result.Digest
			}
		}
		return digests, nil
	})
	if err != nil {
		b.server.config.Logger.Debug("cross-check of index reads failed", "range", share.descriptor.GroupId, "error", err)
	}
	for _, j := range unconfirmed {
		b.response.Results[share.indexes[j]] = &indexpb.Result{Status: indexpb.Status_WRONG_OWNER}
	}
}

// digestReads is the second replica's part of readWithCrossCheck.
func digestReads(view *replication.View, queries [][]byte) ([]uint64, error) {
	reader := rangestate.NewReader(view)
	digests := make([]uint64, len(queries))
	for i, query := range queries {
		var read indexpb.Read
		var result indexpb.Result
		if err := read.UnmarshalVT(query); err != nil {
			return nil, fmt.Errorf("decode read %d of a cross-check: %w", i, err)
		}
		if err := reader.Read(&read, &result); err != nil {
			return nil, err
		}
		digests[i] = result.ComputeReadDigest(query)
	}
	return digests, nil
}

// maxConfirmedStates bounds the admission states that a range remembers, of which each bucket has one at a time.
const maxConfirmedStates = 256

// confirmedStates holds the admission states of a range that a peer has had too.
type confirmedStates struct {
	mutex  sync.Mutex
	states map[rangestate.AdmissionState]bool
}

func (c *confirmedStates) add(states []rangestate.AdmissionState) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.states == nil || len(c.states) >= maxConfirmedStates {
		c.states = map[rangestate.AdmissionState]bool{}
	}
	for _, state := range states {
		c.states[state] = true
	}
}

func (c *confirmedStates) containsAll(states []rangestate.AdmissionState) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return !slices.ContainsFunc(states, func(state rangestate.AdmissionState) bool { return !c.states[state] })
}

// needsCrossCheck reports whether one of the results of applied has a digest, and depends on more than confirmed states.
func (r *activeRange) needsCrossCheck(applied rangestate.CommandResult) bool {
	return applied.DependsOnRows || !r.confirmedStates.containsAll(applied.AdmissionStates)
}

// confirmCommand fails with replication.ErrOutcomeUnknown unless a second replica has the same results for the entry of applied.
func (s *Server) confirmCommand(ctx context.Context, active *activeRange, applied rangestate.CommandResult) error {
	if err := s.crossChecker.CheckOutcome(ctx, active.id, applied.EntryIndex); err != nil {
		s.config.Logger.Debug("cross-check of an index entry failed", "range", active.id, "error", err)
		return replication.ErrOutcomeUnknown
	}
	active.confirmedStates.add(applied.AdmissionStates)
	return nil
}
