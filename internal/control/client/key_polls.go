package client

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control"
	"github.com/tristore/tristore/internal/timing"
)

const (
	// keyPollInterval separates the polls of a node whose check of the rights is due.
	keyPollInterval = 200 * time.Millisecond
	// gatewayKeyPollDelay is the age of a gateway's last check at which it polls. Heartbeats keep the age below it, and
	// the answers arrive before maxRightsAge.
	gatewayKeyPollDelay = control.MaxHeartbeatInterval + keyPollInterval
	// keyPollDelay is that age for other nodes, so that an election causes no poll. ConfirmRights starts one earlier.
	keyPollDelay = 5 * time.Second
	// minContactDuration lets a node connect to its peers again after a pause or a partition.
	minContactDuration = 3 * time.Second
	// maxPeersPerPoll bounds the dials to the unreachable nodes of a peerGroup.
	maxPeersPerPoll = 4
)

// peerGroup is the key sources of one site, or its other nodes. They are polled one at a time.
type peerGroup struct {
	site       uint32
	hasSecrets bool
	// queue holds the nodes that the current round has not polled, in random order.
	queue []uint32
	// pendingNodeID is zero unless a poll is in progress.
	pendingNodeID uint32
	// answeredNodeID is polled if the next nodes of queue are unreachable.
	answeredNodeID uint32
}

// keyPoller checks the rights of a node that has no recent heartbeat. It takes the changes that a key source has, and
// notes those of another node. An answer then completes a check in two ways:
//   - The node takes over the time of the peer's check.
//   - Nodes of other sites have answered for minContactDuration. Control may be down, so the node keeps serving. One site
//     alone serves no object, and confirms nothing.
type keyPoller struct {
	client *Client

	mutex  sync.Mutex
	groups []*peerGroup
	// The checks and the answers of other sites from contactStartTime to contactTime have no gap above maxRightsAge.
	contactStartTime, contactTime time.Time
}

func (c *Client) runKeyPolls() {
	poller, delay, interval := &keyPoller{client: c}, keyPollDelay, control.MaxHeartbeatInterval
	for site := range uint32(cluster.SiteCount) {
		poller.groups = append(poller.groups, &peerGroup{site: site, hasSecrets: true})
		if c.config.Node.Roles.GetGateway() {
			poller.groups = append(poller.groups, &peerGroup{site: site})
			delay, interval = gatewayKeyPollDelay, keyPollInterval
		}
	}
	for timing.WaitForWakeup(c.lifetime, delay-c.getRightsAge(time.Now()), c.keyPollWake) {
		age := c.getRightsAge(time.Now())
		if age < min(delay, maxRightsAge) {
			continue
		}
		if c.Refusal() == nil {
			poller.startPolls()
		}
		timing.Sleep(c.lifetime, interval)
	}
}

func (p *keyPoller) startPolls() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	c := p.client
	if checkTime := c.rightsCheck.Load().startTime; checkTime.After(p.contactTime) { // The node was connected at that time.
		p.contactStartTime, p.contactTime = checkTime.Add(-minContactDuration), checkTime
	}
	for _, group := range p.groups {
		if group.pendingNodeID != 0 && c.transport.IsReachable(group.pendingNodeID) {
			continue
		}
		if nodeID := group.choosePeer(c); nodeID != 0 {
			group.pendingNodeID = nodeID
			c.goroutines.Go(func() { p.finishPoll(group, nodeID, p.pollNode(group, nodeID)) })
		}
	}
}

// choosePeer returns a reachable node, or zero.
func (g *peerGroup) choosePeer(c *Client) uint32 {
	if len(g.queue) == 0 {
		g.queue = slices.DeleteFunc(g.listNodes(c.Map()), func(nodeID uint32) bool { return nodeID == c.config.Node.Id })
		rand.Shuffle(len(g.queue), func(i, j int) { g.queue[i], g.queue[j] = g.queue[j], g.queue[i] })
	}
	for range min(len(g.queue), maxPeersPerPoll) {
		nodeID := g.queue[0]
		if g.queue = g.queue[1:]; c.transport.IsReachable(nodeID) {
			return nodeID
		}
	}
	if g.answeredNodeID != 0 && c.transport.IsReachable(g.answeredNodeID) {
		return g.answeredNodeID
	}
	return 0
}

func (g *peerGroup) listNodes(m *cluster.Map) (nodeIDs []uint32) {
	for _, node := range m.Nodes {
		if node.State != clusterpb.Node_REMOVED && node.Site == g.site && cluster.NeedsSecrets(node.Roles) == g.hasSecrets {
			nodeIDs = append(nodeIDs, node.Id)
		}
	}
	return nodeIDs
}

func (p *keyPoller) pollNode(group *peerGroup, nodeID uint32) error {
	c, startTime := p.client, time.Now()
	poll := c.pollOtherNode
	if group.hasSecrets {
		poll = c.pollKeySource
	}
	age, err := poll(nodeID)
	if err != nil {
		return err
	}
	if group.site != c.config.Node.Site && p.recordContact(startTime) {
		age = 0
	}
	c.recordRightsCheck(startTime.Add(-age))
	return nil
}

func (p *keyPoller) finishPoll(group *peerGroup, nodeID uint32, err error) {
	if err != nil {
		p.client.logger.Debug("fetch the access rights from a peer", "peer", nodeID, "error", err)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err == nil {
		group.answeredNodeID = nodeID
	}
	if group.pendingNodeID == nodeID {
		group.pendingNodeID = 0
	}
}

// recordContact reports whether other sites have answered for minContactDuration.
func (p *keyPoller) recordContact(startTime time.Time) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if computeAge(p.contactTime, startTime) > maxRightsAge {
		p.contactStartTime = startTime
	}
	if startTime.After(p.contactTime) {
		p.contactTime = startTime
	}
	return startTime.Sub(p.contactStartTime) >= minContactDuration
}
