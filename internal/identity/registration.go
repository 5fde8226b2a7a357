package identity

import (
	"context"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/identity/identitypb"
	"github.com/tristore/tristore/internal/timing"
)

// registrationSurveyInterval exceeds an election, so that a normal start asks only the leader.
const registrationSurveyInterval = 5 * time.Second

// SetMapSource precedes Start. getMap returns the newest local map, which may be that of a control replica
// without a leader.
func (r *Resolver) SetMapSource(getMap func() *cluster.Map) { r.getMap = getMap }

// findRegistration returns nil if the local map lacks nodeID.
func (r *Resolver) findRegistration(nodeID uint32) *identitypb.Registration {
	m := r.getMap()
	if m.Nodes[nodeID] == nil {
		return nil
	}
	return &identitypb.Registration{ClusterId: m.Header.ClusterId, IndexMountPoint: m.Nodes[nodeID].IndexMountPoint}
}

// surveyRegistration lets a control node with an empty index directory open its stores while control has no
// leader. The election can depend on that: the surviving voters must see that the former store is gone.
func (r *Resolver) surveyRegistration(ctx context.Context) {
	controlSeeds := slices.DeleteFunc(slices.Clone(r.config.Seeds), func(seed *clusterpb.Node) bool { return !seed.Roles.GetControl() })
	if !slices.ContainsFunc(controlSeeds, func(seed *clusterpb.Node) bool { return seed.Id == r.config.NodeID }) {
		return
	}
	for timing.Sleep(ctx, registrationSurveyInterval) && !r.state.Load().isRegistered {
		if _, err := r.readLabel(); err == nil {
			continue
		}
		registration := chooseRegistration(r.surveyNodes(ctx, controlSeeds), len(r.config.InitialVoterIDs)/2+1)
		if registration == nil {
			continue
		}
		if err := r.updateState(func(next *state) error { return r.adoptRegistration(next, registration) }); err != nil {
			r.config.Logger.Warn("not joining the cluster of the other control nodes", "error", err)
		}
	}
}

// chooseRegistration returns nil unless at least quorumSize registrations, and most of all, name one cluster.
// Their maps can be outdated, so the result has the longest of their mount points, which admits the least.
func chooseRegistration(responses map[uint32]*identitypb.SurveyResponse, quorumSize int) *identitypb.Registration {
	votes := voteCounts{}
	mountPoints := map[uint64]string{}
	for _, response := range responses {
		if registration := response.Registration; registration != nil {
			votes[registration.ClusterId]++
			if len(registration.IndexMountPoint) > len(mountPoints[registration.ClusterId]) {
				mountPoints[registration.ClusterId] = registration.IndexMountPoint
			}
		}
	}
	clusterID := votes.findMajority()
	if clusterID == 0 || votes[clusterID] < quorumSize {
		return nil
	}
	return &identitypb.Registration{ClusterId: clusterID, IndexMountPoint: mountPoints[clusterID]}
}

func (r *Resolver) adoptRegistration(next *state, registration *identitypb.Registration) error {
	if err := r.adoptClusterID(next, registration.ClusterId); err != nil {
		return err
	}
	isFirstJoin := !next.hasJoined
	next.hasJoined = true
	next.isRegistered = true
	next.knownMountPoint = registration.IndexMountPoint
	if isFirstJoin && r.config.Directory != "" {
		if _, err := r.admitDirectory(next); err != nil {
			r.config.Logger.Error("label the index directory", "error", err)
		}
	}
	return nil
}
