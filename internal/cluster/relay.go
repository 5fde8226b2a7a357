package cluster

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/release"
)

// relayDelay is how long CallWithRelay waits for the direct call alone.
const relayDelay = 500 * time.Millisecond

// Links tells which nodes the local one reaches. rpc.Transport implements it.
type Links interface {
	NodeID() uint32
	IsReachable(nodeID uint32) bool
}

// CallWithRelay gets a report from the node targetID, also if the link to it has failed. It runs call with targetID and,
// if that fails or is slow, with an index node in neither node's site, which call must ask to relay the request.
// It returns the first response, or the errors of the direct call and of ctx.
func CallWithRelay[Response any](
	ctx context.Context, m *Map, links Links, targetID uint32, call func(ctx context.Context, nodeID uint32) (Response, error),
) (Response, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	directFailed, relayed := make(chan struct{}), make(chan Response, 1)
	go func() {
		defer close(relayed)
		select {
		case <-directFailed:
		case <-time.After(relayDelay):
		case <-ctx.Done():
			return
		}
		if relayID := m.chooseRelay(links, targetID); relayID != 0 {
			if response, err := call(ctx, relayID); err == nil {
				relayed <- response
				cancel()
			}
		}
	}()
	response, err := call(ctx, targetID)
	if err == nil {
		return response, nil
	}
	close(directFailed)
	if relayedResponse, isRelayed := <-relayed; isRelayed {
		return relayedResponse, nil
	}
	return response, errors.Join(err, ctx.Err())
}

// chooseRelay returns zero if no node can relay to targetID.
func (m *Map) chooseRelay(links Links, targetID uint32) uint32 {
	if !m.Supports(release.RelayedReports) {
		return 0
	}
	ownSite, targetSite := m.Nodes[links.NodeID()].GetSite(), m.Nodes[targetID].GetSite()
	candidates := m.ListNodesInService((*clusterpb.Roles).GetIndex)
	for _, index := range rand.Perm(len(candidates)) {
		if node := candidates[index]; node.Site != ownSite && node.Site != targetSite && links.IsReachable(node.Id) {
			return node.Id
		}
	}
	return 0
}
