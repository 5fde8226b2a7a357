package node

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/config"
	controlclient "github.com/tristore/tristore/internal/control/client"
	"github.com/tristore/tristore/internal/encryption/keyring"
	"github.com/tristore/tristore/internal/rpc"
)

const (
	// A probe counts rounds and not elapsed time, so that a gateway that was paused does not attribute the delay to its peers.
	probeRoundCount    = 6
	probeRoundInterval = 250 * time.Millisecond
	// probeResultLifetime bounds the traffic that requests for ReadinessPath can cause.
	probeResultLifetime = 500 * time.Millisecond
	// A range has three voters per site, and needs five of them.
	probedNodesPerSite    = 3
	minReachableNodeCount = 5
)

var (
	probeMethod = rpc.NewMethod[rpc.Empty, rpc.Empty](950, "node.Probe", rpc.AnyNode)
	// errMarkedDown is the answer of a node that reaches control to a node that control does not hear.
	errMarkedDown = rpc.NewError(950, "the control leader is up, and has marked the gateway down")
)

// CheckReady returns nil if the node has joined a cluster that can serve, has examined its drives, and is
// not stopping. A gateway must also accept connections and reach the cluster, which can take 1.5 s to disprove.
func (n *Node) CheckReady() error {
	clusterMap := n.Control.Map()
	refusal := cmp.Or(n.Control.Refusal(), n.checkMasterKey(n.getMasterKey()))
	switch {
	case n.isStopping.Load():
		return errors.New("the node is shutting down")
	case n.hasFailedListener.Load():
		return errors.New("a listener of the node has failed")
	case refusal != nil:
		return refusal
	case clusterMap.Version == 0:
		return errors.Join(errors.New("the node has no cluster map yet"), n.Control.HeartbeatError())
	case len(n.Control.ListSiteTimes()) == 0 && !n.Control.IsTimeKnown():
		return errors.New("the node has not received the cluster time yet")
	case !clusterMap.Header.IndexBootstrapped:
		return errors.New("the index has not been created yet")
	case len(clusterMap.Groups) == 0:
		return errors.New("no placement group has been created yet")
	case clusterMap.IsEncrypted() && clusterMap.MasterKey != nil && keyring.FindWriteKey(clusterMap) == nil:
		return errors.New("the first cluster key is not stored on the data drives yet")
	case clusterMap.Nodes[n.self.ID()].GetAddress() != n.mapNode.Address:
		return errors.New("the cluster map does not have the node's address yet")
	case n.driveService != nil && len(n.driveService.Reports()) < len(n.self.Drives):
		return errors.New("the node has not opened its drives yet")
	case n.self.HasRole(config.RoleGateway):
		return n.prober.checkConnectivity()
	}
	return nil
}

// connectivityProber finds out whether a gateway is cut off, so that another one would serve better.
//
// A probe runs on demand. Each round calls up to three index or storage nodes of every site, and replaces
// those that have proved unreachable. The probe succeeds once five have answered. Every gateway that
// reaches a quorum of any range passes, and none that reaches only one site does. The calls use the Raft
// lane and touch no store, so neither overload nor a lost range fails them. Without a control leader no
// peer answers errMarkedDown, so an outage of control fails no probe either. See journal/readiness.md.
type connectivityProber struct {
	transport *rpc.Transport
	control   *controlclient.Client

	// token is held during a probe. It guards the other fields.
	token      chan struct{}
	result     error
	resultTime time.Time
}

// newConnectivityProber also registers the handler that answers the probes of other nodes.
func newConnectivityProber(transport *rpc.Transport, client *controlclient.Client) *connectivityProber {
	probeMethod.HandleInline(transport, func(_ *rpc.Empty, call rpc.ServerCall[*rpc.Empty]) {
		call.Payload.Release()
		if client.Map().Nodes[call.Peer].GetDown() && client.HeartbeatError() == nil {
			call.Fail(errMarkedDown)
		} else {
			call.Reply(&rpc.Empty{})
		}
	})
	return &connectivityProber{transport: transport, control: client, token: make(chan struct{}, 1)}
}

func (p *connectivityProber) checkConnectivity() error {
	p.token <- struct{}{}
	defer func() { <-p.token }()
	if time.Since(p.resultTime) >= probeResultLifetime {
		p.result = p.runProbe()
		p.resultTime = time.Now()
	}
	return p.result
}

type probeResponse struct {
	node *clusterpb.Node
	err  error
}

// isFromPeer also accepts the rejection by a release without probeMethod.
func (r probeResponse) isFromPeer() bool {
	return r.err == nil || errors.Is(r.err, errMarkedDown) || errors.Is(r.err, rpc.ErrUnknownMethod)
}

func (p *connectivityProber) runProbe() error {
	responses := make(chan probeResponse, probeRoundCount*probedNodesPerSite*cluster.SiteCount)
	candidates := p.listCandidates()
	var siteCounts [cluster.SiteCount]int
	reachableCount := 0
	for range probeRoundCount {
		for _, node := range p.selectTargets(candidates, siteCounts) {
			p.callNode(node, responses)
		}
		roundEnd := time.After(probeRoundInterval)
		for isRoundOpen := true; isRoundOpen; {
			select {
			case <-roundEnd:
				isRoundOpen = false
			case response := <-responses:
				if cause := p.control.HeartbeatError(); cause != nil && errors.Is(response.err, errMarkedDown) {
					return fmt.Errorf("%w: %w", errMarkedDown, cause)
				}
				index := slices.Index(candidates, response.node)
				if !response.isFromPeer() || index < 0 || siteCounts[response.node.Site] == probedNodesPerSite {
					continue
				}
				candidates = slices.Delete(candidates, index, index+1)
				siteCounts[response.node.Site]++
				reachableCount++
				if reachableCount == minReachableNodeCount {
					return nil
				}
			}
		}
	}
	return fmt.Errorf("the gateway is cut off: %v index or storage nodes per site answered within %v, expected %d in all",
		siteCounts, probeRoundCount*probeRoundInterval, minReachableNodeCount)
}

// listCandidates puts the nodes that are up first. The order is otherwise stable, so that probes reuse
// their connections, and differs between gateways, so that they spread over the nodes.
func (p *connectivityProber) listCandidates() []*clusterpb.Node {
	localID := p.transport.NodeID()
	ordered := slices.SortedFunc(maps.Values(p.control.Map().Nodes), func(a, b *clusterpb.Node) int {
		return cmp.Compare(a.Id^localID, b.Id^localID)
	})
	var upNodes, downNodes []*clusterpb.Node
	for _, node := range ordered {
		switch {
		case node.State == clusterpb.Node_REMOVED, !node.Roles.GetIndex() && !node.Roles.GetStorage():
		case node.Down:
			downNodes = append(downNodes, node)
		default:
			upNodes = append(upNodes, node)
		}
	}
	return append(upNodes, downNodes...)
}

// selectTargets returns as many candidates of each site as siteCounts lacks, and prefers those that seem reachable.
func (p *connectivityProber) selectTargets(candidates []*clusterpb.Node, siteCounts [cluster.SiteCount]int) (targets []*clusterpb.Node) {
	for _, isReachable := range []bool{true, false} {
		for _, node := range candidates {
			if siteCounts[node.Site] < probedNodesPerSite && p.transport.IsReachable(node.Id) == isReachable {
				siteCounts[node.Site]++
				targets = append(targets, node)
			}
		}
	}
	return targets
}

func (p *connectivityProber) callNode(node *clusterpb.Node, responses chan<- probeResponse) {
	probeMethod.CallAsync(p.transport, node.Id, rpc.LaneRaft, &rpc.Empty{}, rpc.Payload{}, probeRoundCount*probeRoundInterval,
		func(_ *rpc.Empty, payload rpc.Payload, err error) {
			payload.Release()
			responses <- probeResponse{node, err}
		})
}
