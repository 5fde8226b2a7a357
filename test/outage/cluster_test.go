package outage

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/internal/timing"
	"github.com/tristore/tristore/test/harness"
)

const (
	indexNodesPerSite = 3

	// The bandwidths are bytes per second in both directions together. That of a gateway excludes its clients.
	gatewayBandwidth = 230e6
	indexBandwidth   = 100e6

	// Each machine stalls for an exponentially distributed time, as when its host withholds the processors.
	meanStallInterval = 500 * time.Millisecond
)

// storageLayout describes the storage machines.
type storageLayout struct {
	nodesPerSite, drivesPerNode int
	minBandwidth, maxBandwidth  int64
}

var (
	faultLayout = storageLayout{nodesPerSite: 14, drivesPerNode: 10, minBandwidth: 29e6, maxBandwidth: 42e6}
	// starvedLayout has the processes of "measure starved".
	starvedLayout = storageLayout{nodesPerSite: 9, drivesPerNode: 4, minBandwidth: 90e6, maxBandwidth: 130e6}
)

type fixture struct {
	*testcluster.Cluster
	t *testing.T
}

func newFixture(t *testing.T, storage storageLayout) *fixture {
	storage.nodesPerSite = cmp.Or(*storageNodeCount, storage.nodesPerSite)
	storage.drivesPerNode = cmp.Or(*drivesPerNode, storage.drivesPerNode)
	options := testcluster.Options{
		Seed: *seed, NodesPerSite: *gatewaysPerSite + indexNodesPerSite + storage.nodesPerSite, DrivesPerNode: storage.drivesPerNode,
		Settings: map[string]string{"group_width": fmt.Sprint(*groupWidth)},
		SiteRTT:  *siteRTT, LogLevel: slog.LevelError, ModifyConfig: assignRoles,
		ModifyEnvironment: func(_ int, environment *node.Environment) {
			for i, filesystem := range environment.Drives {
				throttled := drivefs.NewThrottled(filesystem)
				throttled.SetSpeed(drivefs.Speed{SeekTime: *seekTime, JournalSeekCount: *journalSeekCount, BytesPerSecond: drivefs.HardDiskSpeed().BytesPerSecond})
				environment.Drives[i] = throttled
			}
		},
	}
	if *hasNodeLog {
		options.LogLevel = slog.LevelInfo
	}
	f := &fixture{testcluster.New(t, options), t}
	random := rand.New(rand.NewPCG(*seed, 2))
	f.setBandwidth(gatewayBandwidth, f.ListNodeIDs(f.listRole(config.RoleGateway)...)...)
	f.setBandwidth(indexBandwidth, f.ListNodeIDs(f.listRole(config.RoleIndex)...)...)
	for index, nodeID := range f.ListNodeIDs(f.listRole(config.RoleStorage)...) {
		bandwidth := float64(storage.minBandwidth+random.Int64N(storage.maxBandwidth-storage.minBandwidth)) * *storageFactor
		if float64(index/cluster.SiteCount+1) <= *slowShare*float64(storage.nodesPerSite) {
			bandwidth *= *slowFactor
		}
		f.setBandwidth(int64(bandwidth), nodeID)
	}
	if *messageCost > 0 {
		f.chargeStorageMessages()
	}
	if *lossPercent > 0 {
		f.losePackets(random)
	}
	return f
}

func (f *fixture) setBandwidth(bytesPerSecond int64, nodeIDs ...uint32) {
	f.Network.SetBandwidth(int64(*bandwidthFactor*float64(bytesPerSecond)), nodeIDs...)
}

// chargeStorageMessages makes each write that a storage machine receives occupy that machine.
func (f *fixture) chargeStorageMessages() {
	costs := map[uint32]time.Duration{}
	for _, nodeID := range f.ListNodeIDs(f.listRole(config.RoleStorage)...) {
		costs[nodeID] = *messageCost
	}
	f.Network.SetServiceTime(func(_, to uint32) time.Duration { return costs[to] })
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
	harness.SeparateRoles(file, *gatewaysPerSite, indexNodesPerSite)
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

// sumMetrics is harness.SumMetrics for the running nodes.
func (f *fixture) sumMetrics() map[string]float64 {
	totals := map[string]float64{}
	for _, index := range f.ListNodes() {
		if running := f.Node(index); running != nil {
			response := httptest.NewRecorder()
			promhttp.HandlerFor(running, promhttp.HandlerOpts{}).ServeHTTP(response, httptest.NewRequest("GET", "/", nil))
			harness.AddMetrics(totals, response.Body)
		}
	}
	return totals
}
