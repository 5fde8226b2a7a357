package replication

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	pb "github.com/tristore/tristore/internal/replication/replicationpb"
	"github.com/tristore/tristore/internal/rpc"
)

// writeReplicaState writes, in key order, the state of a replica whose log starts after applied.
func writeReplicaState(set func(key []byte, message sizedMessage), descriptor *Descriptor, state hardState, applied *pb.LogPosition, isCompared bool) {
	groupID := descriptor.GroupId
	set(makeStateKey(groupID, suffixApplied), applied)
	if isCompared {
		set(makeStateKey(groupID, suffixCompared), &rpc.Empty{})
	}
	set(makeStateKey(groupID, suffixDescriptor), descriptor)
	set(makeStateKey(groupID, suffixHardState), state.encode())
	set(makeStateKey(groupID, suffixTruncated), applied)
}

// groupLoader creates the store's replicas: from their stored state, by bootstrap, or as the children of a split.
type groupLoader struct {
	host *Host
}

func (g *groupLoader) loadReplicas() error {
	h := g.host
	err := scanSpan(h.store.newIterator, makePrefixSpan([]byte{prefixTombstone}), func(_, value []byte) error {
		descriptor := &Descriptor{}
		err := descriptor.UnmarshalVT(value)
		h.tombstones[descriptor.GroupId] = descriptor
		return err
	})
	if err != nil {
		return err
	}
	return scanSpan(h.store.newIterator, makePrefixSpan([]byte{prefixState}), func(key, value []byte) error {
		groupID := binary.BigEndian.Uint64(key[1:])
		switch key[groupPrefixLength] {
		case suffixDescriptor:
			return g.loadReplica(groupID)
		case suffixDiverged: // sorts after the descriptor
			h.replicaTable.byGroupID[groupID].isDiverged = true
		case suffixTermHistory:
			history := &pb.TermHistory{}
			h.replicaTable.byGroupID[groupID].log.termHistory = history
			return history.UnmarshalVT(value)
		case suffixContradiction:
			h.replicaTable.byGroupID[groupID].history.stopAsContradicted(string(value))
		}
		return nil
	})
}

func (g *groupLoader) loadReplica(groupID uint64) error {
	h := g.host
	descriptor, state, applied, truncated := &Descriptor{}, &pb.HardState{}, &pb.LogPosition{}, &pb.LogPosition{}
	if err := errors.Join(
		h.store.readMessage(makeStateKey(groupID, suffixDescriptor), descriptor),
		h.store.readMessage(makeStateKey(groupID, suffixHardState), state),
		h.store.readMessage(makeStateKey(groupID, suffixApplied), applied),
		h.store.readMessage(makeStateKey(groupID, suffixTruncated), truncated),
	); err != nil {
		return err
	}
	log, err := loadRaftLog(h.store, groupID, truncated)
	if err != nil {
		return err
	}
	if !log.contains(decodePosition(applied)) || state.Commit > log.lastIndex() {
		return fmt.Errorf("%w: group %d has applied index %d and commit index %d, but its log is (%d, %d]",
			ErrCorrupt, groupID, applied.Index, state.Commit, truncated.Index, log.lastIndex())
	}
	r, err := g.newReplica(descriptor, hardState{state.Term, state.Vote, state.Commit}, applied, log)
	if err == nil {
		err = r.loadStateMachine()
	}
	if err != nil {
		return err
	}
	err = h.store.readMessage(makeStateKey(groupID, suffixCompared), &rpc.Empty{})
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
	view, err := h.openView(descriptor)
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
