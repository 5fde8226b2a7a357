package admin

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/admin/adminpb"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/health"
	"github.com/tristore/tristore/internal/rpc"
	"github.com/tristore/tristore/internal/timing"
)

// controlStatusTimeout is how long a report waits for the control leader before it does without it.
const controlStatusTimeout = 4 * time.Second

// surveyDelays precede the rounds of a survey. Their sum exceeds the duration of an election, so that
// a failover is not reported as an outage.
var surveyDelays = []time.Duration{0, 0, 250 * time.Millisecond, 500 * time.Millisecond, time.Second}

func (s *Service) getStatus(ctx context.Context, _ adminapi.Empty) (adminapi.Status, error) {
	return s.takeSnapshot(ctx).DescribeStatus(), nil
}

func (s *Service) listNodes(ctx context.Context, _ adminapi.Empty) (adminapi.NodeList, error) {
	var evidence health.Evidence
	s.addControlStatus(ctx, &evidence)
	return adminapi.NodeList{Nodes: health.NewSnapshot(evidence).DescribeNodes(), Cached: evidence.Status == nil}, nil
}

// takeSnapshot collects whatever control and the stores can tell.
func (s *Service) takeSnapshot(ctx context.Context) *health.Snapshot {
	var evidence health.Evidence
	var calls sync.WaitGroup
	calls.Go(func() { evidence.IndexSurvey = s.surveyIndexStores(ctx) })
	calls.Go(func() {
		evidence.ControlSurvey = s.surveyStores(ctx, true, (*clusterpb.Roles).GetControl)
	})
	calls.Go(func() { evidence.JobReports = s.collectJobReports(ctx) })
	s.addControlStatus(ctx, &evidence)
	calls.Wait()
	return health.NewSnapshot(evidence)
}

// takeControlSnapshot is takeSnapshot with a ping of every node. It fails unless the control leader answers.
func (s *Service) takeControlSnapshot(ctx context.Context) (*health.Snapshot, error) {
	pingResults := make(chan health.PingResults, 1)
	go func() { pingResults <- s.pingNodes(ctx) }()
	current := s.takeSnapshot(ctx)
	current.PingResults = <-pingResults
	if current.ControlErr != nil {
		return nil, fmt.Errorf("read the cluster's state: %w", current.ControlErr)
	}
	return current, nil
}

func (s *Service) pingNodes(ctx context.Context) health.PingResults {
	nodes := s.Control.Map().ListNodesInService(func(*clusterpb.Roles) bool { return true })
	results := callNodes(ctx, nodes, func(ctx context.Context, nodeID uint32) (*adminpb.PingResponse, error) {
		return pingMethod.Call(ctx, s.Transport, nodeID, rpc.LaneMetadata, &rpc.Empty{})
	})
	return buildPingResults(nodes, s.Control.Map().Drives, results)
}

func (s *Service) addControlStatus(ctx context.Context, evidence *health.Evidence) {
	ctx, cancel := context.WithTimeout(ctx, controlStatusTimeout)
	defer cancel()
	if status, err := s.Control.GetStatus(ctx); err != nil {
		evidence.ControlErr = err
	} else {
		evidence.Status = status
	}
	evidence.Map = s.Control.Map()
	evidence.Now = s.Now()
}

func (s *Service) surveyIndexStores(ctx context.Context) health.Survey {
	return s.surveyStores(ctx, false, (*clusterpb.Roles).GetIndex)
}

// surveyStores runs the rounds of a survey. It waits for the timeout of a node at most once, and asks
// the nodes that the map marks as down only when it searches for followers.
func (s *Service) surveyStores(ctx context.Context, isControlStore bool, hasRole func(*clusterpb.Roles) bool) health.Survey {
	var survey health.Survey
	hasTimedOut := map[uint32]bool{}
	for _, delay := range surveyDelays {
		if survey.IsSettled() || !timing.Sleep(ctx, delay) {
			break
		}
		request := survey.NextRequest()
		includesDownNodes := request.IncludeFollowers && len(survey.FindUnservedSpans()) > 0
		var nodes []*clusterpb.Node
		for _, node := range s.Control.Map().Nodes {
			if hasRole(node.Roles) && node.State != clusterpb.Node_REMOVED && !hasTimedOut[node.Id] && (!node.Down || includesDownNodes) {
				nodes = append(nodes, node)
			}
		}
		results := callNodes(ctx, nodes, func(ctx context.Context, nodeID uint32) (*adminpb.StoreStatus, error) {
			return s.fetchReport(ctx, &adminpb.RelayedReportRequest{TargetNodeId: nodeID, IsControlStore: isControlStore, Request: request})
		})
		reports := map[uint32]*adminpb.StoreStatus{}
		for index, result := range results {
			hasTimedOut[nodes[index].Id] = errors.Is(result.err, context.DeadlineExceeded)
			if result.err == nil {
				reports[nodes[index].Id] = result.response
			}
		}
		survey.AddRound(reports)
	}
	return survey
}
