package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	controlserver "github.com/tristore/tristore/internal/control/server"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexserver"
	"github.com/tristore/tristore/internal/maintenance/gc"
	"github.com/tristore/tristore/internal/maintenance/repack"
	"github.com/tristore/tristore/internal/maintenance/repair"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/apimodel"
	"github.com/tristore/tristore/test/operator"
	"github.com/tristore/tristore/test/storedamage"
)

// quietDuration precedes the first fault, so that every schedule has objects to lose.
const quietDuration = 2 * time.Second

var faultPoints = slices.Concat(
	object.FaultPoints, extent.FaultPoints, indexserver.FaultPoints, replication.FaultPoints, controlserver.FaultPoints,
	repair.FaultPoints, gc.FaultPoints, repack.FaultPoints,
)

// schedule is a seeded list of faults. Transient faults are unlimited. Faults that destroy synced
// bytes stay within P1: they hit one site plus one drive, or what the guards approve.
type schedule struct {
	injector *injector
	cluster  *testcluster.Cluster
	random   *rand.Rand

	events []event
	// outage is set if the only faults are a site outage and the loss of one drive, so that P4 applies.
	outage *siteOutage
	// damagedSite lists the nodes of the site that loses synced bytes, if there is one.
	damagedSite []int
	// suspectIndexDisks has the nodes whose index disks are lost, damaged or rolled back.
	suspectIndexDisks map[int]bool
	restoredMachines  []int
	operator          *operator.Operator
	// unmountsAllIndexDisks is set if the nodes cannot tell a temporary fault from a loss of all metadata.
	unmountsAllIndexDisks bool
	// The caller sets foreignImages before it runs the events, if needsForeignImages is set.
	needsForeignImages bool
	foreignImages      map[int]storedamage.Image
}

type siteOutage struct {
	site  int
	start time.Duration
}

func drawSchedule(j *injector, random *rand.Rand) *schedule {
	s := &schedule{injector: j, cluster: j.cluster, random: random, suspectIndexDisks: make(map[int]bool)}
	for range random.IntN(4) {
		s.addSplit()
	}
	if random.IntN(5) == 0 {
		s.addSiteOutage()
		s.addRestore(s.cluster.ListSite(s.outage.site), drawDuration(random, s.outage.start, faultDuration-time.Second))
		return s
	}
	// Each schedule uses a few kinds of fault, so that some schedules repeat one kind many times.
	kinds := []func(){
		s.addNodeStop, s.addNodeStop, s.addSiteStop, s.addClusterStop, s.addPartition, s.addPartition, s.addConnectionReset,
		s.addSlowDrives, s.addFullDrives, s.addClockJump, s.addDriveErrors, s.addIndexErrors, s.addSplit,
	}
	random.Shuffle(len(kinds), func(a, b int) { kinds[a], kinds[b] = kinds[b], kinds[a] })
	kinds = kinds[:1+random.IntN(5)]
	for range 1 + random.IntN(8) {
		choose(random, kinds...)()
	}
	for range random.IntN(10) {
		s.addTrigger(faultPoints)
	}
	if random.IntN(5) == 0 {
		s.addDrain()
	}
	if random.IntN(3) > 0 {
		s.addDataLoss()
	}
	// New kinds of fault are drawn last, so that a seed keeps the faults that it had without them.
	for range random.IntN(3) {
		s.addBucketSplit()
	}
	if random.IntN(3) == 0 {
		s.addTrigger(index.FaultPoints)
	}
	if random.IntN(5) == 0 {
		s.addFullIndexDrives()
	}
	s.addMetadataFaults()
	return s
}

func (s *schedule) add(offset time.Duration, run func(), format string, arguments ...any) {
	s.events = append(s.events, event{offset: offset, description: fmt.Sprintf(format, arguments...), run: run})
}

func (s *schedule) drawOffset() time.Duration {
	return drawDuration(s.random, quietDuration, faultDuration-time.Second)
}

// drawLength favors the lengths near the timeouts of elections, heartbeats and leases.
func (s *schedule) drawLength() time.Duration {
	return drawDuration(s.random, 0, choose(s.random, 500*time.Millisecond, 4*time.Second, 12*time.Second))
}

func (s *schedule) drawNode() int { return choose(s.random, s.cluster.ListNodes()...) }

func (s *schedule) drawStorageNode(isEligible func(index int) bool) int {
	return choose(s.random, slices.DeleteFunc(s.cluster.ListNodes(), func(index int) bool {
		return len(s.cluster.Config.Nodes[index].Drives) == 0 || !isEligible(index)
	})...)
}

func isAnyNode(int) bool { return true }

func (s *schedule) formatNodes(indexes ...int) string {
	var names []string
	for _, index := range indexes {
		names = append(names, s.cluster.Config.Nodes[index].Name)
	}
	return strings.Join(names, ",")
}

func (s *schedule) listOtherNodes(indexes []int) []int {
	return slices.DeleteFunc(s.cluster.ListNodes(), func(index int) bool { return slices.Contains(indexes, index) })
}

func (s *schedule) addStop(indexes ...int) {
	downtime, names := s.drawLength(), s.formatNodes(indexes...)
	switch s.random.IntN(5) {
	case 0:
		s.add(s.drawOffset(), func() {
			s.injector.background.Go(func() { s.injector.stopNodes(s.cluster.Shutdown, downtime, indexes...) })
		}, "shut down %s for %v", names, downtime)
	case 1:
		s.add(s.drawOffset(), func() { s.injector.stopNodes(s.cluster.Kill, downtime, indexes...) }, "kill %s for %v", names, downtime)
	default:
		s.add(s.drawOffset(), func() { s.injector.stopNodes(s.cluster.Crash, downtime, indexes...) }, "crash %s for %v", names, downtime)
	}
}

func (s *schedule) addNodeStop() { s.addStop(s.drawNode()) }

func (s *schedule) addSiteStop() { s.addStop(s.cluster.ListSite(s.random.IntN(cluster.SiteCount))...) }

func (s *schedule) addClusterStop() { s.addStop(s.cluster.ListNodes()...) }

func (s *schedule) addPartition() {
	site := s.random.IntN(cluster.SiteCount)
	shuffled := s.random.Perm(len(s.cluster.Config.Nodes))
	sources := choose(s.random, shuffled[:1], shuffled[:1+s.random.IntN(len(shuffled)/2)], s.cluster.ListSite(site))
	destinations := choose(s.random, s.listOtherNodes(sources), s.listOtherNodes(sources), s.cluster.ListSite((site+1)%cluster.SiteCount))
	block, arrow := s.cluster.Network.Partition, "<->"
	if s.random.IntN(3) == 0 {
		block, arrow = s.cluster.Network.PartitionOneWay, "->"
		if s.random.IntN(2) == 0 {
			sources, destinations = destinations, sources
		}
	}
	length := s.drawLength()
	s.add(s.drawOffset(), func() {
		s.injector.partition(length, func() { block(s.cluster.ListNodeIDs(sources...), s.cluster.ListNodeIDs(destinations...)) })
	}, "block %s %s %s for %v", s.formatNodes(sources...), arrow, s.formatNodes(destinations...), length)
}

func (s *schedule) addConnectionReset() {
	index, offset := s.drawNode(), s.drawOffset()
	for range 1 + s.random.IntN(10) {
		offset += drawDuration(s.random, 0, 200*time.Millisecond)
		s.add(offset, func() { s.cluster.Network.ResetConnections(s.cluster.Config.Nodes[index].ID()) },
			"reset the connections of %s", s.formatNodes(index))
	}
}

func (s *schedule) addNodeFaults(index int, offset time.Duration, faults node.Faults) {
	length := s.drawLength()
	s.add(offset, func() { s.injector.setNodeFaults(index, length, faults) }, "inject %+v into %s for %v", faults, s.formatNodes(index), length)
}

func (s *schedule) addDriveFault(driveFault node.DriveFault) {
	offset := s.drawOffset()
	for range 1 + s.random.IntN(4) {
		index := s.drawStorageNode(isAnyNode)
		faults := node.Faults{Drives: make(map[string]node.DriveFault)}
		for range 1 + s.random.IntN(4) {
			faults.Drives[choose(s.random, s.cluster.Config.Nodes[index].Drives...)] = driveFault
		}
		s.addNodeFaults(index, offset, faults)
	}
}

func (s *schedule) addSlowDrives() {
	s.addDriveFault(node.DriveFault{SeekTimeMs: choose[int64](s.random, 10, 200, 2000)})
}

func (s *schedule) addFullDrives() { s.addDriveFault(node.DriveFault{IsFull: true}) }

func (s *schedule) addClockJump() {
	jump := choose(s.random, time.Minute, time.Hour, 400*24*time.Hour) * choose[time.Duration](s.random, -1, 1)
	s.addNodeFaults(s.drawNode(), s.drawOffset(), node.Faults{ClockOffsetMs: jump.Milliseconds()})
}

// addDriveErrors makes one kind of operation fail on a drive. The operator then restarts the node.
func (s *schedule) addDriveErrors() {
	index, offset, length := s.drawStorageNode(isAnyNode), s.drawOffset(), s.drawLength()
	driveIndex := s.random.IntN(len(s.cluster.Config.Nodes[index].Drives))
	failing := choose(s.random, drivefs.OperationRead, drivefs.OperationWrite, drivefs.OperationSync, drivefs.OperationMetadata)
	s.add(offset, func() {
		drive := s.cluster.Disks(index).Drives[driveIndex]
		drive.InjectErrors(func(operation drivefs.Operation, _ string) error {
			if operation == failing {
				return syscall.EIO
			}
			return nil
		})
		s.injector.background.Go(func() {
			s.injector.wait(context.Background(), length)
			drive.InjectErrors(nil)
			s.injector.stopNodes(s.cluster.Crash, 0, index)
		})
	}, "fail every %s of drive %d of %s for %v, then crash it", failing, driveIndex+1, s.formatNodes(index), length)
}

// addIndexErrors makes a share of the reads or writes fail on an index disk.
func (s *schedule) addIndexErrors() {
	index, length := s.drawNode(), s.drawLength()
	failing, period := choose(s.random, errorfs.OpIsRead, errorfs.OpIsWrite), choose[int64](s.random, 1, 20)
	var operationCount atomic.Int64
	s.add(s.drawOffset(), func() {
		s.cluster.InjectIndexErrors(index, func(operation errorfs.Op) error {
			if operation.Kind.ReadOrWrite() == failing && operationCount.Add(1)%period == 0 {
				return syscall.EIO
			}
			return nil
		})
		s.injector.background.Go(func() {
			s.injector.wait(context.Background(), length)
			s.cluster.InjectIndexErrors(index, nil)
		})
	}, "fail one in %d operations (writes: %v) on the index disk of %s for %v", period, failing == errorfs.OpIsWrite, s.formatNodes(index), length)
}

// addFullIndexDrives leaves only the reserve free on some index disks. On some of those, writes then fail.
func (s *schedule) addFullIndexDrives() {
	const totalBytes = 100 << 30
	offset, length := s.drawOffset(), s.drawLength()
	for _, index := range choose(s.random, []int{s.drawNode()}, s.cluster.ListSite(s.random.IntN(cluster.SiteCount)), s.cluster.ListNodes()) {
		reserveDuration := drawDuration(s.random, 0, 3*length+time.Millisecond)
		s.add(offset, func() {
			filesystem := s.cluster.Disks(index).Index
			filesystem.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: totalBytes, UsedBytes: totalBytes})
			s.injector.background.Go(func() {
				s.injector.wait(context.Background(), min(reserveDuration, length))
				if reserveDuration < length {
					s.cluster.InjectIndexErrors(index, refuseAllocation)
					s.injector.wait(context.Background(), length-reserveDuration)
					s.cluster.InjectIndexErrors(index, nil)
				}
				filesystem.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: totalBytes, AvailBytes: totalBytes})
			})
		}, "fill the index disk of %s for %v; its reserve lasts %v", s.formatNodes(index), length, reserveDuration)
	}
}

// refuseAllocation fails the operations that need free space.
func refuseAllocation(operation errorfs.Op) error {
	switch operation.Kind {
	case errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileWriteAt, errorfs.OpFilePreallocate:
		return syscall.ENOSPC
	default:
		return nil
	}
}

// addBucketSplit puts the object of a bucket that the model will create, and the record of that bucket's
// deletion, in different ranges.
func (s *schedule) addBucketSplit() {
	const firstBucketOffset, bucketCount = 3, 6
	s.addSplitAt(s.drawNode(), 0, index.Key{BucketID: s.cluster.BucketID + firstBucketOffset + s.random.Uint64N(bucketCount), Name: apimodel.BucketObjectKey})
}

func (s *schedule) addSplit() {
	var keys []index.Key
	for range 1 + s.random.IntN(3) {
		keys = append(keys, index.Key{BucketID: s.cluster.BucketID, Name: formatKey(s.random.IntN(4 * overwrittenKeyCount))})
	}
	s.addSplitAt(s.drawNode(), s.drawOffset(), keys...)
}

func (s *schedule) addSplitAt(nodeIndex int, offset time.Duration, keys ...index.Key) {
	s.addRequest(nodeIndex, offset, func(ctx context.Context, requester *node.Node) error { return requester.Index.Split(ctx, keys) }, "split at %v", keys)
}

// addDrain moves the slots of one drive to the other drives of its site.
func (s *schedule) addDrain() {
	path := choose(s.random, s.cluster.Config.Nodes[s.drawStorageNode(isAnyNode)].Drives...)
	s.addRequest(s.drawNode(), s.drawOffset(), func(ctx context.Context, requester *node.Node) error {
		return requester.Control.ChangeMap(ctx, func(current *cluster.Map) (*clusterpb.MapUpdate, error) {
			for _, entity := range current.Drives {
				if entity.Path == path && entity.State == clusterpb.Drive_ACTIVE {
					draining := entity.CloneVT()
					draining.State = clusterpb.Drive_DRAINING
					return &clusterpb.MapUpdate{Drives: []*clusterpb.Drive{draining}}, nil
				}
			}
			return nil, nil
		})
	}, "drain %s", path)
}

// addRequest sends an operator's request through the node at index. The faults may prevent it.
func (s *schedule) addRequest(index int, offset time.Duration, send func(context.Context, *node.Node) error, format string, arguments ...any) {
	s.add(offset, func() {
		if requester := s.cluster.Node(index); requester != nil {
			s.injector.background.Go(func() {
				ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
				defer cancel()
				_ = send(ctx, requester)
			})
		}
	}, format, arguments...)
}

// addTrigger crashes or pauses the node that next reaches a fault point.
func (s *schedule) addTrigger(points []fault.Point) {
	j, length := s.injector, s.drawLength()
	armed := trigger{point: choose(s.random, points...), skipCount: choose(s.random, 0, 0, 1, 5)}
	switch s.random.IntN(7) {
	case 0, 1:
		armed.description = "crash"
		armed.run = func(_ context.Context, index int) { j.stopNodes(s.cluster.Crash, length, index) }
	case 2:
		armed.description = "kill"
		armed.run = func(_ context.Context, index int) { j.stopNodes(s.cluster.Kill, length, index) }
	case 3:
		indexes := choose(s.random, s.cluster.ListNodes(), s.cluster.ListSite(s.random.IntN(cluster.SiteCount)))
		armed.description = "crash with " + s.formatNodes(indexes...)
		armed.run = func(_ context.Context, index int) { j.stopNodes(s.cluster.Crash, length, append(indexes, index)...) }
	case 4:
		armed.description = "pause the goroutine"
		armed.run = func(ctx context.Context, _ int) { j.wait(ctx, length) }
	default:
		armed.description = "pause the goroutine and isolate the node"
		armed.run = func(ctx context.Context, index int) {
			j.partition(length, func() { s.cluster.Network.Isolate(s.cluster.ListNodeIDs(index)...) })
			j.wait(ctx, length)
		}
	}
	armed.description += fmt.Sprintf(" for %v", length)
	s.add(drawDuration(s.random, quietDuration, faultDuration/2), func() { j.addTrigger(armed) }, "arm %s", armed.point)
}

// addSiteOutage cuts one site off until the end, and empties one data drive of another site.
func (s *schedule) addSiteOutage() {
	s.outage = &siteOutage{site: s.random.IntN(cluster.SiteCount), start: drawDuration(s.random, quietDuration, faultDuration/2)}
	members := s.cluster.ListSite(s.outage.site)
	if s.random.IntN(2) == 0 {
		s.add(s.outage.start, func() { s.injector.stopNodes(s.cluster.Crash, untilFaultsEnd, members...) }, "outage: crash %s", s.formatNodes(members...))
	} else {
		s.add(s.outage.start, func() {
			s.injector.partition(untilFaultsEnd, func() {
				s.cluster.Network.Partition(s.cluster.ListNodeIDs(members...), s.cluster.ListNodeIDs(s.listOtherNodes(members)...))
			})
		}, "outage: cut off %s", s.formatNodes(members...))
	}
	index := s.drawStorageNode(func(index int) bool { return !slices.Contains(members, index) })
	s.addDriveDamage(index, s.random.IntN(len(s.cluster.Config.Nodes[index].Drives)), s.drawOffset())
}
