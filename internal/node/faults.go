package node

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/rpc"
)

// Faults is the complete set of faults injected into one node of a development cluster.
type Faults struct {
	// BlockedPeers names the nodes that receive nothing from this one. A two-way partition is set
	// on the nodes of both sides.
	BlockedPeers []string `json:"blocked_peers,omitempty"`
	// Drives is keyed by drive directory.
	Drives map[string]DriveFault `json:"drives,omitempty"`
	// ClockOffsetMs is added to the wall clock.
	ClockOffsetMs int64 `json:"clock_offset_ms,omitempty"`
	// BootClockOffsetMs is added to the time since boot. With an equal ClockOffsetMs, it simulates elapsed time.
	BootClockOffsetMs int64 `json:"boot_clock_offset_ms,omitempty"`
	// LeadershipTarget names a node to which this one offers each of its current leaderships, once.
	LeadershipTarget string `json:"leadership_target,omitempty"`
	// CrashPoint is the fault point at which the node kills its process.
	CrashPoint fault.Point `json:"crash_point,omitempty"`
}

// DriveFault slows or fills one drive.
type DriveFault struct {
	// SeekTimeMs is the cost of each read and each sync.
	SeekTimeMs int64 `json:"seek_time_ms,omitempty"`
	// BytesPerSecond limits reads and writes; zero is unlimited.
	BytesPerSecond int64 `json:"bytes_per_second,omitempty"`
	IsFull         bool  `json:"full,omitempty"`
}

// SetFaults replaces the faults injected into a node of a development cluster.
func (n *Node) SetFaults(faults Faults) error {
	if n.faults == nil {
		return errors.New("fault injection needs a development table in the cluster file")
	}
	if faults.LeadershipTarget != "" {
		target, err := n.cluster.FindNode(faults.LeadershipTarget)
		if err != nil {
			return fmt.Errorf("leadership_target: %w", err)
		}
		n.OfferLeaderships(target.ID())
	}
	return n.faults.apply(faults)
}

// OfferLeaderships starts to transfer every group that this node leads to its replica on nodeID.
func (n *Node) OfferLeaderships(nodeID uint32) {
	for _, host := range n.listHosts() {
		for _, status := range host.ListReplicas() {
			if status.IsLeader {
				host.TransferLeadership(status.Descriptor.GroupId, nodeID)
			}
		}
	}
}

// faultInjector sits between a node of a development cluster and its environment.
type faultInjector struct {
	cluster                      *config.Cluster
	links                        map[uint32]*rpc.Link
	drives                       map[string]*drivefs.Throttled
	clockOffset, bootClockOffset atomic.Int64
	crash                        crashTrigger
}

// newFaultInjector replaces the drives, the clock and the hook of environment with adjustable ones.
func newFaultInjector(cluster *config.Cluster, self *config.Node, environment *Environment) *faultInjector {
	injector := &faultInjector{cluster: cluster, links: make(map[uint32]*rpc.Link), drives: make(map[string]*drivefs.Throttled)}
	var uplink *rpc.Uplink
	if bandwidth := cluster.Development.NodeBandwidth; bandwidth > 0 {
		uplink = &rpc.Uplink{BytesPerSecond: int64(bandwidth)}
	}
	for _, peer := range cluster.Nodes {
		if peer.Site != self.Site {
			injector.links[peer.ID()] = &rpc.Link{Delay: cluster.Development.SiteRTT.Duration / 2, Uplink: uplink}
		} else if peer.Name != self.Name {
			injector.links[peer.ID()] = &rpc.Link{Uplink: uplink}
		}
	}
	environment.Drives = slices.Clone(environment.Drives)
	for i, filesystem := range environment.Drives {
		throttled := drivefs.NewThrottled(filesystem)
		injector.drives[filesystem.Path()], environment.Drives[i] = throttled, throttled
	}
	now := environment.Now
	environment.Now = func() time.Time { return now().Add(time.Duration(injector.clockOffset.Load())) }
	readBootClock := environment.ReadBootClock
	environment.ReadBootClock = func() time.Duration { return readBootClock() + time.Duration(injector.bootClockOffset.Load()) }
	if environment.KillProcess != nil {
		injector.crash.killProcess = environment.KillProcess
		injector.crash.logger = environment.Logger
		environment.Hook = injector.crash.reachPoint
	}
	return injector
}

// apply replaces the injected faults, or changes nothing and returns an error.
func (f *faultInjector) apply(faults Faults) error {
	blockedPeers := make(map[uint32]bool)
	for _, name := range faults.BlockedPeers {
		peer, err := f.cluster.FindNode(name)
		if err != nil {
			return fmt.Errorf("blocked_peers: %w", err)
		}
		blockedPeers[peer.ID()] = true
	}
	for path, fault := range faults.Drives {
		if f.drives[path] == nil {
			return fmt.Errorf("drives: the node has no drive %q", path)
		}
		if fault.SeekTimeMs < 0 || fault.BytesPerSecond < 0 {
			return fmt.Errorf("drives: %q has a negative seek_time_ms or bytes_per_second", path)
		}
	}
	if err := f.crash.setPoint(faults.CrashPoint); err != nil {
		return err
	}
	for peer, link := range f.links {
		link.SetBlocked(blockedPeers[peer])
	}
	for path, drive := range f.drives {
		fault := faults.Drives[path]
		drive.SetSpeed(drivefs.Speed{SeekTime: time.Duration(fault.SeekTimeMs) * time.Millisecond, BytesPerSecond: fault.BytesPerSecond})
		drive.SetFull(fault.IsFull)
	}
	f.bootClockOffset.Store(faults.BootClockOffsetMs * int64(time.Millisecond))
	f.clockOffset.Store(faults.ClockOffsetMs * int64(time.Millisecond))
	return nil
}
