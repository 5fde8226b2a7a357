package admin

import (
	"context"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

const gatewayTimeout = 2 * time.Second

// gatewayResult is the answer of one gateway.
type gatewayResult[Response any] struct {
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

// callGateways runs call for all gateways at once, for at most gatewayTimeout.
func callGateways[Response any](
	ctx context.Context, gateways []*clusterpb.Node, call func(ctx context.Context, nodeID uint32) (Response, error),
) []gatewayResult[Response] {
	ctx, cancel := context.WithTimeout(ctx, gatewayTimeout)
	defer cancel()
	results := make([]gatewayResult[Response], len(gateways))
	var calls sync.WaitGroup
	for index, node := range gateways {
		calls.Go(func() {
			response, err := call(ctx, node.Id)
			results[index] = gatewayResult[Response]{node.Name, response, err}
		})
	}
	calls.Wait()
	return results
}
