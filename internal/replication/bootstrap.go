package replication

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	pb "github.com/tristore/tristore/internal/replication/replicationpb"
	"github.com/tristore/tristore/internal/rpc"
)

const bootstrapCallTimeout = 2 * time.Second

// BootstrapSpec defines the first group of an application.
type BootstrapSpec struct {
	// GroupID is a nonzero constant. The group owns the whole key space.
	GroupID uint64
	CellID  uint32
	// Members lists the initial voters, in the same order on every node.
	Members []Member
	// WriteInitialRows may be nil. It runs on one node only and need not be deterministic.
	WriteInitialRows func(batch *Batch) error
}

// Bootstrap creates the group unless it has ever existed. Call it on every start, on any node: it
// returns at once except on Members[0], where it blocks until it has created the group, which needs
// all members reachable and empty, or has learned that the group was created before.
//
// The descriptor names the members' stores, and the other members receive it as a snapshot. A store
// that is wiped later has another identity, so it can neither vote nor be counted as empty while any
// other member holds the group.
func (h *Host) Bootstrap(ctx context.Context, spec BootstrapSpec) error {
	if spec.GroupID == 0 || len(spec.Members) == 0 || !hasDistinctNodes(spec.Members) {
		return fmt.Errorf("bootstrap needs a nonzero group ID and distinct members, not %d and %v", spec.GroupID, spec.Members)
	}
	if spec.Members[0].NodeID != h.nodeID {
		return nil
	}
	for {
		descriptor, hasExisted, err := h.groups.surveyMembers(ctx, spec)
		if hasExisted {
			return nil
		}
		if err == nil {
			_, err = callOnLoop(h, func() (struct{}, error) {
				return struct{}{}, h.groups.createFirstGroup(descriptor, spec.WriteInitialRows)
			})
			return err
		}
		select {
		case <-time.After(tickInterval):
		case <-h.ctx.Done():
			return ErrClosed
		case <-ctx.Done():
			return fmt.Errorf("bootstrap group %d: %w", spec.GroupID, errors.Join(ctx.Err(), err))
		}
	}
}

// surveyMembers asks every member for its store's identity and history.
func (g *groupLoader) surveyMembers(ctx context.Context, spec BootstrapSpec) (descriptor *Descriptor, hasExisted bool, err error) {
	h := g.host
	if hasExisted, err = callOnLoop(h, func() (bool, error) { return g.hasHeldGroup(), nil }); hasExisted || err != nil {
		return nil, hasExisted, err
	}
	ctx, cancel := context.WithTimeout(ctx, bootstrapCallTimeout)
	defer cancel()
	responses, callErrors := make([]*pb.BootstrapResponse, len(spec.Members)), make([]error, len(spec.Members))
	var calls sync.WaitGroup
	for i, member := range spec.Members {
		calls.Go(func() {
			responses[i], callErrors[i] = h.methods.bootstrap.Call(ctx, h.config.Transport, member.NodeID, rpc.LaneRaft, &pb.BootstrapRequest{Sender: h.identity})
		})
	}
	calls.Wait()
	descriptor = &Descriptor{
		ClusterId: h.config.Owner.ClusterID, GroupId: spec.GroupID, Generation: 1, CellId: spec.CellID, NextReplicaId: uint64(len(spec.Members)) + 1,
	}
	for i, member := range spec.Members {
		hasExisted = hasExisted || responses[i].GetHasHeldGroup()
		descriptor.Replicas = append(descriptor.Replicas, &pb.Replica{
			ReplicaId: uint64(i) + 1, NodeId: member.NodeID, StoreId: responses[i].GetSender().GetStoreId(), Site: uint32(member.Site),
		})
		h.inbox.postTask(func() { h.peerTable.observePeer(member.NodeID, responses[i].GetSender()) })
	}
	return descriptor, hasExisted, errors.Join(callErrors...)
}

func (g *groupLoader) handleBootstrapRequest(ctx context.Context, request *pb.BootstrapRequest) (*pb.BootstrapResponse, error) {
	h := g.host
	if err := h.config.checkSender(request.Sender); err != nil {
		return nil, err
	}
	return callOnLoop(h, func() (*pb.BootstrapResponse, error) {
		// Recording the caller's run ID rejects the snapshots that its earlier runs have in flight.
		h.peerTable.observePeer(rpc.PeerFromContext(ctx), request.Sender)
		return &pb.BootstrapResponse{Sender: h.identity, HasHeldGroup: g.hasHeldGroup()}, nil
	})
}

// hasHeldGroup reports whether the store has held any group; all descend from the first.
func (g *groupLoader) hasHeldGroup() bool {
	return g.hasAnyReplicaState() || g.host.store.HasQuarantine()
}

func (g *groupLoader) createFirstGroup(descriptor *Descriptor, writeInitialRows func(*Batch) error) error {
	if g.hasHeldGroup() {
		return nil
	}
	batch := g.host.store.NewBatch(descriptor)
	batch.BeginEntry(initialIndex, 0, false)
	if writeInitialRows != nil {
		if err := writeInitialRows(batch); err != nil {
			batch.CloseIterators()
			return fmt.Errorf("write the initial rows of group %d: %w", descriptor.GroupId, err)
		}
	}
	g.startCreatedGroup(batch, initialChangeDigest).getLogger().Info("bootstrapped group", "voter_node_ids", descriptor.VoterNodeIDs())
	return nil
}

// startCreatedGroup commits batch with the initial state of its descriptor's group, whose first replica is local and leads.
func (g *groupLoader) startCreatedGroup(batch *Batch, changeDigest uint64) *replica {
	h := g.host
	descriptor := batch.Descriptor()
	leaderID := descriptor.Replicas[0].ReplicaId
	r := g.writeNewGroup(batch, descriptor, leaderID, &pb.LogPosition{HistoryDigest: initialHistoryDigest, ChangeDigest: changeDigest})
	failStoreOnError(h.store.Commit(batch, pebble.Sync))
	h.config.Observer.ObserveCreation(descriptor, initialIndex)
	r.startNewGroup(leaderID, true)
	return r
}
