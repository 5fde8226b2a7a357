package replication

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tristore/tristore/internal/replication/logstore"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// writeReplicaState writes, in key order, the state of a replica whose log starts after applied.
// origin is nil if the replica needs a comparison before it serves.
func writeReplicaState(set func(key []byte, message logstore.Message), descriptor *Descriptor, state logstore.HardState, applied *pb.LogPosition, origin *pb.CopyOrigin) {
	groupID := descriptor.GroupId
	set(logstore.MakeStateKey(groupID, logstore.SuffixApplied), applied)
	if origin != nil {
		set(logstore.MakeStateKey(groupID, logstore.SuffixCompared), origin)
	}
	set(logstore.MakeStateKey(groupID, logstore.SuffixDescriptor), descriptor)
	set(logstore.MakeStateKey(groupID, logstore.SuffixHardState), state.Encode())
	set(logstore.MakeStateKey(groupID, logstore.SuffixTruncated), applied)
}

// groupLoader creates the store's replicas: from their stored state, by bootstrap, or as the children of a split.
type groupLoader struct {
	host *Host
}

func (g *groupLoader) loadReplicas() error {
	h := g.host
	err := h.store.Scan(logstore.MakePrefixSpan([]byte{logstore.PrefixTombstone}), func(_, value []byte) error {
		descriptor := &Descriptor{}
		err := descriptor.UnmarshalVT(value)
		h.tombstones[descriptor.GroupId] = descriptor
		return err
	})
	if err != nil {
		return err
	}
	return h.store.Scan(logstore.MakePrefixSpan([]byte{logstore.PrefixState}), func(key, value []byte) error {
		groupID := binary.BigEndian.Uint64(key[1:])
		switch key[logstore.GroupPrefixLength] {
		case logstore.SuffixDescriptor:
			return g.loadReplica(groupID)
		case logstore.SuffixDiverged: // sorts after the descriptor
			h.replicaTable.byGroupID[groupID].isDiverged = true
		case logstore.SuffixTermHistory:
			history := &pb.TermHistory{}
			h.replicaTable.byGroupID[groupID].log.TermHistory = history
			return history.UnmarshalVT(value)
		case logstore.SuffixContradiction:
			h.replicaTable.byGroupID[groupID].history.stopAsContradicted(string(value))
		}
		return nil
	})
}

func (g *groupLoader) loadReplica(groupID uint64) error {
	h := g.host
	descriptor, state, applied, truncated := &Descriptor{}, &pb.HardState{}, &pb.LogPosition{}, &pb.LogPosition{}
	if err := errors.Join(
		h.store.ReadMessage(logstore.MakeStateKey(groupID, logstore.SuffixDescriptor), descriptor),
		h.store.ReadMessage(logstore.MakeStateKey(groupID, logstore.SuffixHardState), state),
		h.store.ReadMessage(logstore.MakeStateKey(groupID, logstore.SuffixApplied), applied),
		h.store.ReadMessage(logstore.MakeStateKey(groupID, logstore.SuffixTruncated), truncated),
	); err != nil {
		return err
	}
	log, err := logstore.LoadLog(h.store, groupID, truncated)
	if err != nil {
		return err
	}
	if !log.Contains(logstore.DecodePosition(applied)) || state.Commit > log.LastIndex() {
		return fmt.Errorf("%w: group %d has applied index %d and commit index %d, but its log is (%d, %d]",
			ErrCorrupt, groupID, applied.Index, state.Commit, truncated.Index, log.LastIndex())
	}
	r, err := g.newReplica(descriptor, logstore.HardState{Term: state.Term, Vote: state.Vote, Commit: state.Commit}, applied, log)
	if err == nil {
		err = r.loadStateMachine()
	}
	if err != nil {
		return err
	}
	origin := new(pb.CopyOrigin)
	err = h.store.ReadMessage(logstore.MakeStateKey(groupID, logstore.SuffixCompared), origin)
	r.comparer.originNodeID, r.comparer.isUncomparedCopy = origin.NodeId, origin.NodeId != 0
	r.comparer.needsComparison = errors.Is(err, pebble.ErrNotFound)
	if err != nil && !r.comparer.needsComparison {
		return err
	}
	r.history.startHistoryPoll()
	h.replicaTable.add(r)
	r.publishStatus()
	r.wake()
	return nil
}

func (r *replica) loadStateMachine() error {
	stateMachine, err := r.host.groups.newStateMachine(r.descriptor)
	r.stateMachine.Store(&stateMachine)
	return err
}

func (g *groupLoader) newStateMachine(descriptor *Descriptor) (StateMachine, error) {
	h := g.host
	view, err := h.store.OpenView(descriptor)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	stateMachine, err := h.config.Application.NewStateMachine(view)
	if err != nil {
		return nil, fmt.Errorf("load the state machine of group %d: %w", descriptor.GroupId, err)
	}
	return stateMachine, nil
}
