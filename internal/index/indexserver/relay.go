package indexserver

import (
	"context"
	"errors"
	"slices"

	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/rpc"
)

// relay passes request, which holds items, to a leader that the client cannot reach. If this store
// does not hear from that node either, it answers with its own routes.
func relay[Request rpc.Message, Item keyed](
	ctx context.Context, s *Server, method rpc.Method[Request, *indexpb.Response], leaderID uint32, request Request, items []Item,
) *indexpb.Response {
	failure := newResponse(len(items))
	if slices.ContainsFunc(s.host.ListPeers(), func(peer replication.PeerStatus) bool { return peer.NodeID == leaderID && peer.IsLive }) {
		response, err := method.Call(ctx, s.config.Transport, leaderID, rpc.LaneMetadata, request)
		if err == nil {
			return response
		}
		if !errors.Is(err, rpc.ErrNotSent) {
			for _, result := range failure.Results {
				result.Status = indexpb.Status_UNKNOWN
			}
		}
	}
	addRoutes(s, items, failure)
	return failure
}
