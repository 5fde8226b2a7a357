package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/control/schedule"
	"github.com/tristore/tristore/internal/rpc"
	"github.com/tristore/tristore/internal/timing"
)

const (
	// probeInterval staggers the probes of a search, so that an unreachable node costs this much time
	// and a search normally opens two connections.
	probeInterval = 100 * time.Millisecond
	// attemptTimeout bounds one attempt of a call. An attempt also ends when another leader is found.
	attemptTimeout = 15 * time.Second
)

var errNoLeader = errors.New("no control leader is reachable")

// leaderHandle is the presumed leader. Its context ends when another node is found to lead.
type leaderHandle struct {
	nodeID    uint32
	ctx       context.Context
	cancel    context.CancelFunc
	isSuspect bool // guarded by Client.mutex
}

// getLeader returns the presumed leader, after one search if there is none or it is suspect.
func (c *Client) getLeader(ctx context.Context) (*leaderHandle, error) {
	if leader := c.getTrustedLeader(); leader != nil {
		return leader, nil
	}
	if err := c.config.Identity.CheckConflict(); err != nil {
		return nil, err
	}
	select {
	case c.discoveryToken <- struct{}{}:
		defer func() { <-c.discoveryToken }()
	case <-ctx.Done():
		return nil, errNoLeader
	}
	if leader := c.getTrustedLeader(); leader != nil {
		return leader, nil
	}
	if pause := time.Until(c.searchPacer.nextSearchTime); pause > 0 && !timing.Sleep(ctx, pause) {
		return nil, errNoLeader
	}
	startTime := time.Now()
	nodeID, hasResponse := c.searchLeader(ctx, c.listCandidates(c.searchPacer.isWide))
	if nodeID == 0 {
		m := c.Map()
		// A search that was cancelled does not show that the voters are gone.
		c.searchPacer.recordFailure(startTime, hasResponse || ctx.Err() != nil, max(len(c.seeds), len(m.Nodes)), cluster.Duration(m.Settings().NodeDownTimeoutMs))
		return nil, errNoLeader
	}
	c.searchPacer = searchPacer{}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.leader == nil || c.leader.nodeID != nodeID {
		if c.leader != nil {
			c.leader.cancel()
		}
		c.leader = &leaderHandle{nodeID: nodeID}
		c.leader.ctx, c.leader.cancel = context.WithCancel(c.lifetime)
		timing.Notify(c.heartbeatWake)
	}
	c.leader.isSuspect = false
	return c.leader, nil
}

// PresumedLeaderID returns the node that the client takes for the leader, or 0 if there is none or it is suspect.
func (c *Client) PresumedLeaderID() uint32 {
	if leader := c.getTrustedLeader(); leader != nil {
		return leader.nodeID
	}
	return 0
}

func (c *Client) getTrustedLeader() *leaderHandle {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.leader == nil || c.leader.isSuspect {
		return nil
	}
	// A call to a lost site would end only with its connection, seconds after the election of another leader.
	if c.config.IsSiteSilent != nil && c.config.IsSiteSilent(int(c.Map().Nodes[c.leader.nodeID].GetSite())) {
		return nil
	}
	return c.leader
}

func (c *Client) suspectLeader(leader *leaderHandle) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	leader.isSuspect = true
}

// listCandidates returns the voters, starting at one that depends on the local node. Without a map, they
// are those that a new cluster would have. If isWide, the other nodes with the control role follow.
func (c *Client) listCandidates(isWide bool) []uint32 {
	m := c.Map()
	voters := m.Header.ControlNodes
	if len(voters) == 0 {
		voters = schedule.ListInitialVoters(c.config.Seeds)
	}
	var candidates []uint32
	for index := range voters {
		candidates = append(candidates, voters[(int(c.config.Node.Id)+index)%len(voters)])
	}
	if !isWide && len(voters) > 0 {
		return candidates
	}
	for _, seed := range c.config.Seeds {
		if seed.Roles.GetControl() && m.Nodes[seed.Id] == nil {
			candidates = append(candidates, seed.Id)
		}
	}
	for _, node := range m.Nodes {
		if node.Roles.GetControl() && !node.Down && !slices.Contains(voters, node.Id) {
			candidates = append(candidates, node.Id)
		}
	}
	return candidates
}

// searchLeader probes the nodes of queue, and the leaders that they name, until one claims to lead.
// It returns the leader of another cluster only if it finds no other, so that the refusal is reported,
// and zero if none leads. hasResponse reports that any node answered.
func (c *Client) searchLeader(ctx context.Context, queue []uint32) (leaderID uint32, hasResponse bool) {
	var foreignLeaderID uint32
	type probeResult struct {
		nodeID   uint32
		response *controlpb.FindLeaderResponse
		err      error
	}
	// Each candidate causes at most two probes: its own, and that of the leader that it names.
	results := make(chan probeResult, 2*len(queue))
	probed := map[uint32]bool{}
	for pendingCount := 0; len(queue) > 0 || pendingCount > 0; {
		if len(queue) > 0 {
			nodeID := queue[0]
			if queue = queue[1:]; probed[nodeID] || len(probed) == cap(results) {
				continue
			}
			probed[nodeID] = true
			pendingCount++
			control.FindLeaderMethod.CallAsync(c.transport, nodeID, rpc.LaneMetadata, &rpc.Empty{}, rpc.Payload{}, control.ProbeTimeout,
				func(response *controlpb.FindLeaderResponse, _ rpc.Payload, err error) {
					results <- probeResult{nodeID, response, err}
				})
		}
		// Once the candidates are exhausted, unreachable ones must not delay the next search for long.
		nextProbe := time.After(probeInterval)
		if len(queue) == 0 {
			nextProbe = time.After(control.ProbeTimeout / 4)
		}
		select {
		case received := <-results:
			pendingCount--
			// A voter has no handler until its store is open, which includes the creation of the cluster.
			hasResponse = hasResponse || received.err == nil || errors.Is(received.err, rpc.ErrUnknownMethod)
			if received.response.GetIsLeader() {
				if clusterID := c.config.Identity.ClusterID(); clusterID == 0 || clusterID == received.response.ClusterId {
					return received.nodeID, true
				}
				foreignLeaderID = received.nodeID
			}
			if presumed := received.response.GetPresumedLeader(); presumed != nil {
				c.rememberAddress(presumed)
				c.recheckWithdrawal(presumed.Id, received.nodeID)
				queue = slices.Insert(queue, 0, presumed.Id)
			}
		case <-nextProbe:
			if len(queue) == 0 && pendingCount < len(probed) {
				return foreignLeaderID, hasResponse
			}
		case <-ctx.Done():
			return 0, hasResponse
		}
	}
	return foreignLeaderID, hasResponse
}

// attemptCall calls the presumed leader once, and suspects it if the call fails.
func attemptCall[Request, Response rpc.Message](
	ctx context.Context, c *Client, method rpc.Method[Request, Response], request Request, timeout time.Duration,
) (response Response, err error) {
	leader, err := c.getLeader(ctx)
	if err != nil {
		return response, err
	}
	attempt, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	defer context.AfterFunc(leader.ctx, cancel)()
	response, err = method.Call(attempt, c.transport, leader.nodeID, rpc.LaneMetadata, request)
	if errors.Is(attempt.Err(), context.DeadlineExceeded) {
		c.needsMapSource.Store(true)
	}
	if err != nil && ctx.Err() == nil && !errors.Is(err, control.ErrInvalidRequest) {
		c.suspectLeader(leader)
	}
	return response, err
}

// callLeader repeats a call until the leader answers it or ctx ends.
func callLeader[Request, Response rpc.Message](
	ctx context.Context, c *Client, method rpc.Method[Request, Response], request Request,
) (Response, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(c.lifetime, func() { cancel(ErrClosed) })()
	for {
		response, err := attemptCall(ctx, c, method, request, attemptTimeout)
		if err == nil || isPermanentError(err) {
			return response, err
		}
		if !timing.Sleep(ctx, control.RetryInterval) {
			return response, fmt.Errorf("call the control leader: %w (last attempt: %s)", context.Cause(ctx), err.Error())
		}
	}
}

func isPermanentError(err error) bool {
	return errors.Is(err, control.ErrInvalidRequest) || errors.Is(err, control.ErrForeignCluster) || errors.Is(err, control.ErrForbidden) ||
		errors.Is(err, control.ErrOutdated) || errors.Is(err, control.ErrNotArchived)
}

// recheckWithdrawal fetches the map of sourceID if the local one forbids contact with the leader that sourceID
// names. A node that missed the activation of that leader could otherwise never learn of it.
func (c *Client) recheckWithdrawal(leaderID, sourceID uint32) {
	node := c.getWithdrawals().Nodes[leaderID]
	if node.GetState() == clusterpb.Node_REMOVED || slices.Contains(node.GetWithdrawnCertificateIds(), node.GetCertificateId()) {
		c.requestPeerMap(sourceID)
	}
}
