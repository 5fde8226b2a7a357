package admin

import (
	"context"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

const nodeCallTimeout = 2 * time.Second

// nodeResult is the answer of one node.
type nodeResult[Response any] struct {
	name     string
	response Response
	err      error
}

func listLiveGateways(m *cluster.Map) (gateways []*clusterpb.Node) {
	for _, node := range m.Nodes {
		if node.Roles.GetGateway() && !node.Down {
			gateways = append(gateways, node)
		}
	}
	return gateways
}

// callNodes runs call for all nodes at once, for at most nodeCallTimeout.
func callNodes[Response any](
	ctx context.Context, nodes []*clusterpb.Node, call func(ctx context.Context, nodeID uint32) (Response, error),
) []nodeResult[Response] {
	ctx, cancel := context.WithTimeout(ctx, nodeCallTimeout)
	defer cancel()
	results := make([]nodeResult[Response], len(nodes))
	var calls sync.WaitGroup
	for index, node := range nodes {
		calls.Go(func() {
			response, err := call(ctx, node.Id)
			results[index] = nodeResult[Response]{node.Name, response, err}
		})
	}
	calls.Wait()
	return results
}
