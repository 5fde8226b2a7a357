package node

import (
	"context"
	"errors"
	"io"
	"net"
	"testing"
	"testing/synctest"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/control"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/rpc"
	"github.com/tristore/tristore/internal/rpc/simnet"
)

// serveRelease020 answers only a hello of protocol version 2.
func serveRelease020(listener net.Listener) {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		var hello [16]byte
		if _, err := io.ReadFull(conn, hello[:]); err == nil && hello[4] == 2 && hello[5] == 0 {
			_, _ = conn.Write(append(append(hello[:8:8], hello[12:]...), hello[8:12]...)) // A failure fails the probe.
		}
		conn.Close()
	}
}

func TestNodeRefusesToStartBesideARunningClusterBelowTheBaseline(t *testing.T) {
	release020 := release.Range{Oldest: 2, Newest: 2}
	release030 := release.Range{Oldest: 3, Newest: 4}
	release040 := release.Range{Oldest: 3, Newest: 5}
	for name, test := range map[string]struct {
		versions      release.Range
		headerVersion uint32
		expected      error
	}{
		"stopped cluster":           {},
		"0.2.0":                     {versions: release020, expected: control.ErrUnsupportedVersion},
		"0.3.0":                     {versions: release030, headerVersion: 4, expected: control.ErrUnsupportedVersion},
		"0.4.0 at version 4":        {versions: release040, headerVersion: 4, expected: control.ErrUnsupportedVersion},
		"0.4.0 at version 5":        {versions: release040, headerVersion: 5},
		"this release, on old data": {versions: release.SupportedVersions()},
	} {
		synctest.Test(t, func(t *testing.T) {
			file := &config.Cluster{}
			for _, name := range []string{"a", "b", "c"} {
				file.Nodes = append(file.Nodes, config.Node{Name: name, Site: name, Address: name + ":1", Roles: config.AllRoles()})
			}
			self, silent, peer := &file.Nodes[0], &file.Nodes[1], &file.Nodes[2]
			network := simnet.New(1)
			network.Isolate(silent.ID())
			listener, err := network.Listen(peer.ID(), peer.Address)
			requireSuccess(t, err)
			defer listener.Close()
			switch test.versions {
			case release.Range{}:
				requireSuccess(t, listener.Close())
			case release020:
				go serveRelease020(listener)
			default:
				transport := rpc.New(rpc.Config{NodeID: peer.ID(), Listener: listener, Versions: test.versions})
				defer transport.Close()
				control.GetCachedMapMethod.Handle(transport, func(context.Context, *controlpb.MapRequest) (*controlpb.MapResponse, error) {
					encoded, err := (&clusterpb.MapUpdate{Header: &clusterpb.Header{ClusterVersion: test.headerVersion}}).MarshalVT()
					return &controlpb.MapResponse{MapUpdate: encoded}, err
				})
			}
			dial := func(ctx context.Context, address string) (net.Conn, error) {
				return network.Dial(ctx, self.ID(), address)
			}
			if err := CheckRunningRelease(t.Context(), file, self, Environment{Dial: dial}); !errors.Is(err, test.expected) {
				t.Errorf("%s: the check returned %v, expected %v", name, err, test.expected)
			}
		})
	}
}
