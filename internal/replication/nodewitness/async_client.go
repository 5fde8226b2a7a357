package nodewitness

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
	"github.com/tristore/tristore/internal/rpc"
	"github.com/tristore/tristore/internal/timing"
)

// The rounds of a survey are separated by a tenth of its age, and at most by maxSurveyInterval.
const maxSurveyInterval = 10 * time.Second

// unknownMethodAnswer stands for the answer of a node that runs an earlier release, or is starting. It is immutable.
var unknownMethodAnswer = &pb.SyncCounterList{LacksDrive: true}

// NodeDirectory describes the cluster to an AsyncClient. Its methods are called concurrently, and must not block.
type NodeDirectory interface {
	// ListNodes returns every node, this one included. It needs no control.
	ListNodes() []*clusterpb.Node
	// FindNodesWithDrives returns the result of FindDriveOwners for the best known map.
	FindNodesWithDrives() map[uint32]bool
	// SupportsAsyncWitnesses reports whether the cluster version is known to allow them.
	SupportsAsyncWitnesses() bool
}

// FindDriveOwners returns the IDs of the nodes that have formatted a drive, or nil if m is the empty map.
func FindDriveOwners(m *cluster.Map) map[uint32]bool {
	if m.Version == 0 {
		return nil
	}
	hasDrive := map[uint32]bool{}
	for _, registered := range m.Drives {
		hasDrive[registered.NodeId] = true
	}
	return hasDrive
}

// AsyncStore is the store for which an AsyncClient runs. Its methods are called concurrently.
type AsyncStore interface {
	// GetCounters returns the durable counters of the store and of its peers.
	GetCounters() *pb.SyncCounterSet
	// CompareCounters returns once the store has taken the counters that nodeID has of it, or has stopped.
	CompareCounters(counters []*pb.SyncCounter, nodeID uint32) error
	// SyncState returns once a state with the result of AsyncClient.ListWitnesses is durable, or when ctx ends.
	SyncState(ctx context.Context) error
}

// AsyncConfig configures an AsyncClient.
type AsyncConfig struct {
	Transport *rpc.Transport
	Store     AsyncStore
	// Nodes is nil for a store without asynchronous witnesses.
	Nodes NodeDirectory
	// IsCopy is set if the files of the store were copied since it was last current.
	IsCopy bool
	Logger *slog.Logger
}

// AsyncClient publishes the counters of one run of a store, and surveys the nodes for those of earlier runs. Its methods
// are safe for concurrent use.
type AsyncClient struct {
	config                             AsyncConfig
	storeID                            uint64
	witnesses                          atomic.Pointer[[]*pb.StopWitness]
	publishWakeup, surveyStarted       chan struct{}
	hasStartedSurvey, isSurveyComplete atomic.Bool
	// firstRoundEnded is closed once the survey has asked every node.
	firstRoundEnded  chan struct{}
	repetitionWakeup chan struct{}
}

// NewAsyncClient continues from the witnesses in the store's durable state.
func NewAsyncClient(config AsyncConfig, storeID uint64, witnesses []*pb.StopWitness) *AsyncClient {
	c := &AsyncClient{config: config, storeID: storeID, publishWakeup: make(chan struct{}, 1), surveyStarted: make(chan struct{})}
	c.firstRoundEnded, c.repetitionWakeup = make(chan struct{}), make(chan struct{}, 1)
	c.witnesses.Store(&witnesses)
	c.isSurveyComplete.Store(config.Nodes == nil)
	return c
}

// ListWitnesses returns the storage nodes to which the store publishes.
func (c *AsyncClient) ListWitnesses() []*pb.StopWitness { return *c.witnesses.Load() }

// IsEnabled reports whether the store may send counters. One that has named witnesses needs no map to know that.
func (c *AsyncClient) IsEnabled() bool {
	return c.config.Nodes != nil && (len(c.ListWitnesses()) > 0 || c.config.Nodes.SupportsAsyncWitnesses())
}

// PublishCounters sends the counters to the next witness, without blocking. The store must be current.
func (c *AsyncClient) PublishCounters() { timing.Notify(c.publishWakeup) }

// StartSurvey begins to ask every node, until it has answered or the run ends. It does not block.
func (c *AsyncClient) StartSurvey() {
	if !c.hasStartedSurvey.Swap(true) {
		close(c.surveyStarted)
	}
}

// RepeatSurvey asks every node once more, without blocking.
func (c *AsyncClient) RepeatSurvey() { timing.Notify(c.repetitionWakeup) }

// WaitForIndependentWitness returns once the store has compared the counters of a witness that is not a peer, and at the
// latest after callTimeout. It returns at once if the loss of a site and a machine could leave no such witness.
func (c *AsyncClient) WaitForIndependentWitness(ctx context.Context, isPeer func(nodeID uint32) bool) {
	witnesses := slices.DeleteFunc(slices.Clone(c.ListWitnesses()), func(witness *pb.StopWitness) bool { return isPeer(witness.NodeId) })
	var siteCounts [cluster.SiteCount]int
	for _, witness := range witnesses {
		siteCounts[witness.Site]++
	}
	if len(witnesses) <= slices.Max(siteCounts[:])+1 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, witness := range witnesses {
		calls.Go(func() {
			// After a resumption, the first call finds its connection broken.
			for _, err := c.exchangeCounters(ctx, witness.NodeId, nil); err != nil && timing.Sleep(ctx, retryInterval); {
				_, err = c.exchangeCounters(ctx, witness.NodeId, nil)
			}
			cancel()
		})
	}
	calls.Wait()
}

// WaitForFirstRound starts the survey, and returns once every node has answered it or timed out, or when ctx ends.
func (c *AsyncClient) WaitForFirstRound(ctx context.Context) {
	if c.config.Nodes == nil {
		return
	}
	c.StartSurvey()
	select {
	case <-c.firstRoundEnded:
	case <-ctx.Done():
	}
}

// HasStartedSurvey reports whether StartSurvey was called.
func (c *AsyncClient) HasStartedSurvey() bool { return c.hasStartedSurvey.Load() }

// IsSurveyComplete reports whether the store has compared the counters of all nodes that answer, and those include
// enough of its witnesses.
func (c *AsyncClient) IsSurveyComplete() bool { return c.isSurveyComplete.Load() }

// Run returns when ctx has ended.
func (c *AsyncClient) Run(ctx context.Context) {
	if c.config.Nodes == nil {
		return
	}
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	for surveyStarted, round := c.surveyStarted, 0; ; round++ {
		select {
		case <-surveyStarted:
			surveyStarted = nil
			goroutines.Go(func() { c.runSurvey(ctx) })
		case <-c.repetitionWakeup:
			c.surveyNodes(ctx, c.config.Nodes.ListNodes(), map[uint32]*pb.SyncCounterList{})
		case <-c.publishWakeup:
			if nodeID := c.chooseRecipient(ctx, round); nodeID != 0 {
				goroutines.Go(func() { _, _ = c.exchangeCounters(ctx, nodeID, c.config.Store.GetCounters()) }) // The next witness follows.
			}
		case <-ctx.Done():
			return
		}
	}
}

// chooseRecipient updates the witnesses, and returns the one whose turn it is, or 0.
func (c *AsyncClient) chooseRecipient(ctx context.Context, round int) uint32 {
	if c.config.Nodes.SupportsAsyncWitnesses() {
		hasDrive := c.config.Nodes.FindNodesWithDrives()
		candidates := slices.DeleteFunc(slices.Clone(c.config.Nodes.ListNodes()), func(node *clusterpb.Node) bool { return !hasDrive[node.Id] })
		planned := chooseStorageNodes(candidates, c.storeID, asyncWitnessesPerSite)
		if !slices.EqualFunc(planned, c.ListWitnesses(), (*pb.StopWitness).EqualVT) {
			c.witnesses.Store(&planned)
			_ = c.config.Store.SyncState(ctx) // It fails only when the run ends.
		}
	}
	reachable := slices.DeleteFunc(slices.Clone(c.ListWitnesses()), func(witness *pb.StopWitness) bool { return !c.config.Transport.IsReachable(witness.NodeId) })
	if len(reachable) == 0 {
		return 0
	}
	return reachable[round%len(reachable)].NodeId
}

func (c *AsyncClient) exchangeCounters(ctx context.Context, nodeID uint32, published *pb.SyncCounterSet) (*pb.SyncCounterList, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	response, err := counterMethod.Call(ctx, c.config.Transport, nodeID, rpc.LaneMetadata, &pb.CounterRequest{StoreId: c.storeID, Published: published})
	if err == nil {
		err = c.config.Store.CompareCounters(response.Counters, nodeID)
	}
	return response, err
}

func (c *AsyncClient) runSurvey(ctx context.Context) {
	startTime, witnesses, hasWarned := time.Now(), c.ListWitnesses(), false
	answers := map[uint32]*pb.SyncCounterList{}
	for isFirstRound := true; ; isFirstRound = false {
		nodes := c.config.Nodes.ListNodes()
		c.surveyNodes(ctx, nodes, answers)
		if isFirstRound {
			close(c.firstRoundEnded)
		}
		if !c.IsSurveyComplete() && ctx.Err() == nil {
			missingNodeIDs := c.listAwaitedWitnesses(witnesses, nodes, answers)
			c.isSurveyComplete.Store(len(missingNodeIDs) == 0)
			if len(missingNodeIDs) > 0 && !hasWarned && time.Since(startTime) > blockedDelay {
				hasWarned = true
				c.config.Logger.Warn("the store is not proved until its witnesses answer in two sites; those of a copy must not be copies",
					"witness_node_ids", missingNodeIDs, "is_copy", c.config.IsCopy)
			}
		}
		interval := min(max(time.Since(startTime)/10, retryInterval), maxSurveyInterval)
		if !c.IsSurveyComplete() {
			interval = min(interval, roundInterval)
		}
		if !timing.Sleep(ctx, interval) {
			return
		}
	}
}

// listAwaitedWitnesses returns the witnesses without which the survey is incomplete.
//
// A store that has named none may be a copy from before it did, as from before an upgrade. It waits for the ones that it
// would name. A node that is known to have formatted no drive needs none, because it does so only once the stores run.
func (c *AsyncClient) listAwaitedWitnesses(witnesses []*pb.StopWitness, nodes []*clusterpb.Node, answers map[uint32]*pb.SyncCounterList) []uint32 {
	var hasDrive map[uint32]bool
	isNamed := len(witnesses) > 0
	if !isNamed {
		witnesses, hasDrive = chooseStorageNodes(nodes, c.storeID, asyncWitnessesPerSite), c.config.Nodes.FindNodesWithDrives()
	}
	isTrusted := selectTrustedNodes(answers, c.config.IsCopy)
	maps.DeleteFunc(isTrusted, func(nodeID uint32, _ bool) bool {
		if answers[nodeID] == unknownMethodAnswer {
			return isNamed
		}
		return answers[nodeID].LacksAllDrives && (hasDrive == nil || hasDrive[nodeID])
	})
	return listMissingWitnesses(witnesses, nodes, isTrusted)
}

// surveyNodes asks those of nodes that have not answered from all their drives, and records the answers.
func (c *AsyncClient) surveyNodes(ctx context.Context, nodes []*clusterpb.Node, answers map[uint32]*pb.SyncCounterList) {
	var calls sync.WaitGroup
	responses := make([]*pb.SyncCounterList, len(nodes))
	for index, node := range nodes {
		if answer := answers[node.Id]; answer == nil || answer.LacksDrive {
			calls.Go(func() {
				switch response, err := c.exchangeCounters(ctx, node.Id, nil); {
				case err == nil:
					responses[index] = response
				case errors.Is(err, rpc.ErrUnknownMethod):
					responses[index] = unknownMethodAnswer
				}
			})
		}
	}
	calls.Wait()
	for index, response := range responses {
		if response != nil {
			answers[nodes[index].Id] = response
		}
	}
}

// selectTrustedNodes returns the nodes whose answers count. If the files of both the store and a witness are copies, the
// machines may have been restored together, so only a witness with original counters counts.
func selectTrustedNodes(answers map[uint32]*pb.SyncCounterList, isStoreCopy bool) map[uint32]bool {
	needsOriginal := isStoreCopy && slices.ContainsFunc(slices.Collect(maps.Values(answers)), (*pb.SyncCounterList).GetIsCopy)
	isTrusted := map[uint32]bool{}
	for nodeID, answer := range answers {
		isTrusted[nodeID] = !needsOriginal || len(answer.Counters) > 0 && !answer.IsCopy
	}
	return isTrusted
}

// listMissingWitnesses returns the silent witnesses, unless some have answered in answeringSiteCount sites or in all
// that have one. A witness that is not among nodes has left the cluster.
func listMissingWitnesses(witnesses []*pb.StopWitness, nodes []*clusterpb.Node, hasAnswered map[uint32]bool) (nodeIDs []uint32) {
	var hasSiteAnswered [cluster.SiteCount]bool
	siteCount := 0
	for _, witness := range witnesses {
		if hasAnswered[witness.NodeId] && !hasSiteAnswered[witness.Site] {
			hasSiteAnswered[witness.Site] = true
			siteCount++
		}
	}
	for _, witness := range witnesses {
		isListed := slices.ContainsFunc(nodes, func(node *clusterpb.Node) bool { return node.Id == witness.NodeId })
		if siteCount < answeringSiteCount && isListed && !hasSiteAnswered[witness.Site] {
			nodeIDs = append(nodeIDs, witness.NodeId)
		}
	}
	return nodeIDs
}
