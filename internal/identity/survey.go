package identity

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/identity/identitypb"
	"github.com/tristore/tristore/internal/rpc"
	"github.com/tristore/tristore/internal/timing"
)

const (
	callTimeout = 2 * driveReadTimeout
	// conflictSurveyInterval separates the surveys of a node whose directories disagree.
	conflictSurveyInterval = 500 * time.Millisecond
)

var (
	surveyMethod  = rpc.NewMethod[rpc.Empty, identitypb.SurveyResponse](900, "identity.Survey", rpc.AnyNode)
	proposeMethod = rpc.NewMethod[identitypb.Proposal, rpc.Empty](901, "identity.Propose", rpc.ControlNodes)
)

// voteCounts holds a number of votes for each cluster ID. Zero stands for an abstention.
type voteCounts map[uint64]int

// findMajority returns the cluster ID with more than half of the votes, or zero.
func (v voteCounts) findMajority() uint64 {
	totalCount := 0
	for _, count := range v {
		totalCount += count
	}
	for clusterID, count := range v {
		if 2*count > totalCount {
			return clusterID
		}
	}
	return 0
}

func (r *Resolver) countLocalVotes() voteCounts {
	votes := voteCounts{}
	for _, clusterID := range r.evidence {
		votes[clusterID]++
	}
	return votes
}

func (r *Resolver) handleSurvey(ctx context.Context, _ *rpc.Empty) (*identitypb.SurveyResponse, error) {
	current := r.state.Load()
	response := &identitypb.SurveyResponse{ClusterId: current.clusterID, HasJoined: current.hasJoined, HasMap: current.hasMap}
	response.Registration = r.findRegistration(rpc.PeerFromContext(ctx))
	if current.isConflicted() {
		response.ClusterId = r.countLocalVotes().findMajority()
	}
	if current.hasJoined {
		return response, nil
	}
	// A drive may have been mounted since the start.
	clusterIDs, driveErr := r.readDrives()
	found, labelErr := r.readLabel()
	response.HasJoined = len(clusterIDs) > 0 || labelErr == nil && found.stage != stageProposed
	response.AreDrivesMounted = !slices.ContainsFunc(r.drives, func(probe *driveProbe) bool { return !probe.isMountPoint.Load() })
	if driveErr != nil {
		response.Failure = driveErr.Error()
	} else if errors.Is(labelErr, errLabelTimeout) {
		response.Failure = labelErr.Error()
	}
	return response, nil
}

// surveyNodes returns the response of each of seeds that answers, by node ID.
func (r *Resolver) surveyNodes(ctx context.Context, seeds []*clusterpb.Node) map[uint32]*identitypb.SurveyResponse {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	responses := map[uint32]*identitypb.SurveyResponse{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, seed := range seeds {
		calls.Go(func() {
			response, err := surveyMethod.Call(ctx, r.transport, seed.Id, rpc.LaneMetadata, &rpc.Empty{})
			if err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				responses[seed.Id] = response
			}
		})
	}
	calls.Wait()
	return responses
}

// chooseCluster returns the cluster that a node with disagreeing directories belongs to, or zero. A map
// proves that its cluster has had a control quorum, so nodes that have one decide. Without any, more than
// half of the nodeCount nodes must have answered, and those with evidence decide.
func chooseCluster(responses map[uint32]*identitypb.SurveyResponse, nodeCount int) uint64 {
	mapVotes, directoryVotes := voteCounts{}, voteCounts{}
	for _, response := range responses {
		if response.HasMap {
			mapVotes[response.ClusterId]++
		}
		if response.HasJoined {
			directoryVotes[response.ClusterId]++
		}
	}
	if len(mapVotes) > 0 || 2*len(responses) <= nodeCount {
		return mapVotes.findMajority()
	}
	return directoryVotes.findMajority()
}

// resolveConflict returns once the node's directories no longer keep it from having a cluster.
func (r *Resolver) resolveConflict(ctx context.Context) {
	if !r.state.Load().isConflicted() {
		return
	}
	r.config.Logger.Error("the node's directories belong to different clusters; asking the other nodes", "directories", r.describeEvidence())
	for {
		if clusterID := chooseCluster(r.surveyNodes(ctx, r.config.Seeds), len(r.config.Seeds)); clusterID != 0 {
			r.config.Logger.Warn("the other nodes have decided the node's cluster", "cluster_id", fmt.Sprintf("%016x", clusterID))
			_ = r.updateState(func(next *state) error { // It returns the result of this function.
				next.clusterID = clusterID
				return nil
			})
			return
		}
		if !timing.Sleep(ctx, conflictSurveyInterval) {
			return
		}
	}
}

func (r *Resolver) describeEvidence() string {
	var parts []string
	for _, path := range slices.Sorted(maps.Keys(r.evidence)) {
		parts = append(parts, fmt.Sprintf("%s to %016x", path, r.evidence[path]))
	}
	return strings.Join(parts, ", ")
}

func (r *Resolver) describeNode(nodeID uint32) string {
	for _, seed := range r.config.Seeds {
		if seed.Id == nodeID {
			return fmt.Sprintf("%q", seed.Name)
		}
	}
	return fmt.Sprint(nodeID)
}
