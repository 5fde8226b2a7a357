package drive

import (
	"time"

	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/rpc"
)

const linkProbeTimeout = 3 * time.Second

var probeLinkMethod = rpc.NewMethod[rpc.Empty, rpc.Empty](451, "drive.ProbeLink", rpc.StorageNodes)

// registerLinkProbe lets the node's background transfers follow the delay of clients on the paths to other storage nodes.
func (s *Service) registerLinkProbe() {
	transport := s.config.Transport
	probeLinkMethod.HandleInline(transport, func(_ *rpc.Empty, call rpc.ServerCall[*rpc.Empty]) {
		call.Payload.Release()
		call.Reply(&rpc.Empty{})
	})
	transport.Scheduler().SetProbe(func(nodeID uint32, done func(error)) bool {
		if !s.config.Source.Map().Supports(release.BackgroundOrder) {
			return false
		}
		probeLinkMethod.CallAsync(transport, nodeID, ClassClient.Lane(), &rpc.Empty{}, rpc.Payload{}, linkProbeTimeout, func(_ *rpc.Empty, _ rpc.Payload, err error) { done(err) })
		return true
	})
}
