package outage

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/internal/timing"
	"github.com/tristore/tristore/test/harness"
)

const (
	gatewaysPerSite     = 2
	indexNodesPerSite   = 3
	storageNodesPerSite = 14
	drivesPerNode       = 10

	// The bandwidths are bytes per second in both directions together. That of a gateway excludes its clients.
	gatewayBandwidth    = 230e6
	indexBandwidth      = 100e6
	minStorageBandwidth = 29e6
	maxStorageBandwidth = 42e6

	// Each machine stalls for an exponentially distributed time, as when its host withholds the processors.
	meanStallInterval = 500 * time.Millisecond
)

type fixture struct {
	*testcluster.Cluster
	t *testing.T
}

func newFixture(t *testing.T) *fixture {
	options := testcluster.Options{
		Seed: *seed, NodesPerSite: gatewaysPerSite + indexNodesPerSite + storageNodesPerSite, DrivesPerNode: drivesPerNode,
		SiteRTT: *siteRTT, LogLevel: slog.LevelError, ModifyConfig: assignRoles,
		ModifyEnvironment: func(_ int, environment *node.Environment) {
			for i, filesystem := range environment.Drives {
				throttled := drivefs.NewThrottled(filesystem)
				throttled.SetSpeed(drivefs.Speed{SeekTime: *seekTime, BytesPerSecond: drivefs.HardDiskSpeed().BytesPerSecond})
				environment.Drives[i] = throttled
			}
		},
	}
	if *hasNodeLog {
		options.LogLevel = slog.LevelInfo
	}
	f := &fixture{testcluster.New(t, options), t}
	random := rand.New(rand.NewPCG(*seed, 2))
	f.Network.SetBandwidth(gatewayBandwidth, f.ListNodeIDs(f.listRole(config.RoleGateway)...)...)
	f.Network.SetBandwidth(indexBandwidth, f.ListNodeIDs(f.listRole(config.RoleIndex)...)...)
	for _, nodeID := range f.ListNodeIDs(f.listRole(config.RoleStorage)...) {
		f.Network.SetBandwidth(minStorageBandwidth+random.Int64N(maxStorageBandwidth-minStorageBandwidth), nodeID)
	}
	if *lossPercent > 0 {
		f.losePackets(random)
	}
	return f
}

func (f *fixture) losePackets(random *rand.Rand) {
	const retransmissionTimeout = 200 * time.Millisecond
	nodes := f.Node(0).Control.Map().Nodes
	f.Network.SetLatency(func(from, to uint32) time.Duration {
		switch {
		case nodes[from].GetSite() == nodes[to].GetSite():
			return 0
		case 100*random.Float64() < *lossPercent:
			return *siteRTT/2 + retransmissionTimeout
		}
		return *siteRTT / 2
	}, time.Millisecond)
}

func assignRoles(file *config.Cluster) {
	file.MemoryLimit = 2 << 30
	harness.SeparateRoles(file, gatewaysPerSite, indexNodesPerSite)
}

func (f *fixture) listRole(role config.Role) []int {
	return slices.DeleteFunc(f.ListNodes(), func(index int) bool { return !f.Config.Nodes[index].HasRole(role) })
}

func removeSite(indexes []int, site int) []int {
	return slices.DeleteFunc(indexes, func(index int) bool { return index%cluster.SiteCount == site })
}

// stallMachines stalls random machines until ctx ends.
func (f *fixture) stallMachines(ctx context.Context) {
	random := rand.New(rand.NewPCG(*seed, 3))
	nodeIDs := f.ListNodeIDs(f.ListNodes()...)
	for ctx.Err() == nil {
		f.Network.Stall(nodeIDs[random.IntN(len(nodeIDs))], drawExponential(random, *meanStall))
		timing.Sleep(ctx, drawExponential(random, meanStallInterval/time.Duration(len(nodeIDs))))
	}
}

func drawExponential(random *rand.Rand, mean time.Duration) time.Duration {
	return time.Duration(random.ExpFloat64() * float64(mean))
}

// sumCounters returns the counters and the histograms' sample counts of the running nodes of role.
func (f *fixture) sumCounters(role config.Role) map[string]float64 {
	sums := map[string]float64{}
	for _, index := range f.listRole(role) {
		running := f.Node(index)
		if running == nil {
			continue
		}
		families, err := running.Gather()
		if err != nil {
			f.t.Error(err)
		}
		for _, family := range families {
			for _, metric := range family.Metric {
				sums[family.GetName()] += metric.GetCounter().GetValue() + float64(metric.GetHistogram().GetSampleCount())
			}
		}
	}
	return sums
}
