package identity

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/identity/identitypb"
	"github.com/tristore/tristore/internal/rpc"
	"github.com/tristore/tristore/internal/timing"
)

const (
	// A survey asks every node, so the interval between two grows with the cluster.
	minCreationInterval     = 100 * time.Millisecond
	creationIntervalPerNode = time.Millisecond
	// creationLogInterval separates the log records that say why no cluster is created.
	creationLogInterval = 10 * time.Second
)

// MayCreateCluster reports that this node is the first control voter, that its latest survey found no
// trace of a cluster, and that every voter has recorded ClusterID.
func (r *Resolver) MayCreateCluster() bool { return r.mayCreateCluster.Load() && !r.HasJoined() }

// HasJoined reports that the node or one of its directories has been part of a running cluster.
func (r *Resolver) HasJoined() bool { return r.state.Load().hasJoined }

// coordinateCreation keeps MayCreateCluster current on the first voter, until the node has joined.
func (r *Resolver) coordinateCreation(ctx context.Context) {
	if slices.Index(r.config.InitialVoterIDs, r.config.NodeID) != 0 {
		return
	}
	lastLogTime := time.Now()
	for !r.HasJoined() {
		err := r.prepareCreation(ctx)
		r.mayCreateCluster.Store(err == nil)
		if err != nil && time.Since(lastLogTime) >= creationLogInterval {
			lastLogTime = time.Now()
			r.config.Logger.Warn("not creating a cluster", "reason", err)
		}
		interval := minCreationInterval // A permission must stay recent.
		if err != nil {
			interval = max(interval, time.Duration(len(r.config.Seeds))*creationIntervalPerNode)
		}
		if !timing.Sleep(ctx, interval) {
			return
		}
	}
}

// prepareCreation surveys the nodes, and proposes a cluster ID to the voters. It reuses an ID that a
// voter has recorded, because an interrupted attempt may have created stores with it.
func (r *Resolver) prepareCreation(ctx context.Context) error {
	responses := r.surveyNodes(ctx, r.config.Seeds)
	if err := r.checkCreation(responses); err != nil {
		return err
	}
	if err := r.checkCreationPermit(responses); err != nil {
		return err
	}
	var clusterID uint64
	for _, voterID := range r.config.InitialVoterIDs {
		clusterID = cmp.Or(clusterID, responses[voterID].ClusterId)
	}
	proposal := &identitypb.Proposal{ClusterId: cmp.Or(clusterID, rand.Uint64(), 1)}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var calls errgroup.Group
	for _, voterID := range r.config.InitialVoterIDs {
		calls.Go(func() error {
			if _, err := proposeMethod.Call(ctx, r.transport, voterID, rpc.LaneMetadata, proposal); err != nil {
				return fmt.Errorf("propose cluster %016x to node %s: %w", proposal.ClusterId, r.describeNode(voterID), err)
			}
			return nil
		})
	}
	if err := calls.Wait(); err != nil || r.config.CreationPermit == nil {
		return err
	}
	return r.config.CreationPermit.Consume()
}

// checkCreation returns why no cluster may be created. Besides the voters, it waits for more than half of
// the storage nodes: voters without data drives may start first, with their index drives unmounted.
func (r *Resolver) checkCreation(responses map[uint32]*identitypb.SurveyResponse) error {
	var storageCount, respondingStorageCount int
	for _, seed := range r.config.Seeds {
		response := responses[seed.Id]
		if response.GetHasJoined() {
			return fmt.Errorf("node %q holds data of an existing cluster; check that the index drives are mounted", seed.Name)
		}
		if failure := response.GetFailure(); failure != "" {
			return fmt.Errorf("node %q: %s", seed.Name, failure)
		}
		if seed.Roles.GetStorage() {
			storageCount++
			if response != nil {
				respondingStorageCount++
			}
		}
	}
	for _, voterID := range r.config.InitialVoterIDs {
		if responses[voterID] == nil {
			return fmt.Errorf("control voter %s has not answered", r.describeNode(voterID))
		}
	}
	if 2*respondingStorageCount <= storageCount {
		return fmt.Errorf("%d of %d storage nodes have answered, expected more than half", respondingStorageCount, storageCount)
	}
	return nil
}

func (r *Resolver) handleProposal(_ context.Context, proposal *identitypb.Proposal) (*rpc.Empty, error) {
	return &rpc.Empty{}, r.updateState(func(next *state) error {
		if next.hasJoined || r.config.Directory == "" || proposal.ClusterId == 0 {
			return errors.New("the node has joined a cluster or has no index directory, or the cluster ID is zero")
		}
		if err := r.adoptClusterID(next, proposal.ClusterId); err != nil {
			return err
		}
		found, err := r.readLabel()
		if errors.Is(err, errNoLabel) {
			return r.writeLabel(proposal.ClusterId, stageProposed)
		}
		if err != nil {
			return err
		}
		return r.checkLabel(next, found)
	})
}
