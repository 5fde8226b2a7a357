package rpc

import (
	"context"

	"github.com/tristore/tristore/internal/release"
)

// protocolOfRelease020 is the only version to which a node of release 0.2.0 responds. It closes other connections.
const protocolOfRelease020 = 2

// ProbeVersions returns the protocol versions of a running node, even if this node speaks none of them.
func (t *Transport) ProbeVersions(ctx context.Context, node uint32) (release.Range, error) {
	var failure error
	for _, offered := range []release.Range{t.config.Versions, {Oldest: protocolOfRelease020, Newest: protocolOfRelease020}} {
		conn, err := t.dial(ctx, node)
		if err != nil {
			return release.Range{}, err
		}
		stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
		s, err := connectStream(conn, t.config.Credentials, hello{versions: offered, lane: LaneMetadata, source: t.config.NodeID, destination: node})
		stop()
		_ = conn.Close() // Nothing more is sent.
		if s != nil {
			return s.peer.Versions, nil
		}
		failure = err
	}
	return release.Range{}, failure
}
