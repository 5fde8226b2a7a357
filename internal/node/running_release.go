package node

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/control"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/rpc"
)

const releaseProbeTimeout = 2 * time.Second

// CheckRunningRelease fails if the first control node that answers belongs to a running cluster that this binary cannot
// join. It precedes Start, which migrates the stores and thereby keeps the previous binary from opening them again.
// A node of this release listens only after its own check, so its answer settles the question.
func CheckRunningRelease(ctx context.Context, file *config.Cluster, self *config.Node, environment Environment) error {
	ctx, cancel := context.WithTimeout(ctx, releaseProbeTimeout)
	defer cancel()
	seeds := slices.DeleteFunc(file.BuildMapNodes(), func(seed *clusterpb.Node) bool { return !seed.Roles.GetControl() || seed.Id == self.ID() })
	transport := rpc.New(rpc.Config{
		NodeID: self.ID(), Dial: environment.Dial, Credentials: environment.Credentials,
		Resolve: func(nodeID uint32) (string, bool) {
			return seeds[slices.IndexFunc(seeds, func(seed *clusterpb.Node) bool { return seed.Id == nodeID })].Address, true
		},
	})
	defer transport.Close()
	type answer struct {
		name    string
		version release.Version // Zero if no node of the site has answered.
	}
	answers := make(chan answer, cluster.SiteCount)
	for site := range uint32(cluster.SiteCount) {
		go func() {
			for _, seed := range seeds {
				if seed.Site != site {
					continue
				}
				if version := probeClusterVersion(ctx, transport, seed.Id); version != 0 {
					answers <- answer{seed.Name, version}
					return
				}
			}
			answers <- answer{}
		}()
	}
	for range cluster.SiteCount {
		switch received := <-answers; {
		case received.version >= release.Baseline:
			return nil
		case received.version != 0:
			return fmt.Errorf("%w: node %s runs at version %d, and release %s needs %d. No store was changed. Start this node's previous binary, and "+
				"upgrade to 0.4.0 until 'tristore admin status' shows cluster version 5; or stop every node before you start this binary",
				control.ErrUnsupportedVersion, received.name, received.version, release.Name, release.Baseline)
		}
	}
	return nil
}

// probeClusterVersion returns a lower bound of the version at which a node runs, or zero if that is unknown.
func probeClusterVersion(ctx context.Context, transport *rpc.Transport, nodeID uint32) release.Version {
	versions, err := transport.ProbeVersions(ctx, nodeID)
	if err != nil || versions.Oldest >= release.Baseline || versions.Newest < release.Baseline {
		return versions.Oldest
	}
	response, err := control.GetCachedMapMethod.Call(ctx, transport, nodeID, rpc.LaneMetadata, &controlpb.MapRequest{})
	var update clusterpb.MapUpdate
	if err != nil || update.UnmarshalVT(response.MapUpdate) != nil || update.Header == nil {
		return 0
	}
	return max(versions.Oldest, release.Version(update.Header.ClusterVersion))
}
