package simulation

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/testcluster"
)

// restartPollInterval is how often stopped nodes are considered for a restart.
const restartPollInterval = 100 * time.Millisecond

// event is one step of a schedule.
type event struct {
	offset      time.Duration
	description string
	run         func()
	// endsFault makes the event run even if a slow start of a node has delayed it past the schedule's end.
	endsFault bool
}

// trigger is an action that waits for a node to reach a fault point.
type trigger struct {
	point fault.Point
	// skipCount arrivals pass before the action runs.
	skipCount   int
	description string
	run         func(ctx context.Context, nodeIndex int)
}

// injector applies faults to a cluster, and ends them. Only the goroutine that calls runEvents and
// endFaults starts nodes.
type injector struct {
	t       *testing.T
	cluster *testcluster.Cluster
	// ended is closed by endFaults, which releases paused goroutines.
	ended chan struct{}
	// background holds the goroutines of faults that take time, such as a graceful shutdown.
	background sync.WaitGroup

	mutex        sync.Mutex
	restartTimes map[int]time.Time
	triggers     []*trigger
	pointDelays  map[fault.Point]time.Duration
	partitions   map[*func()]bool
}

func newInjector(t *testing.T) *injector {
	return &injector{t: t, ended: make(chan struct{}), restartTimes: make(map[int]time.Time), partitions: make(map[*func()]bool)}
}

// runEvents runs the events whose offset is below duration, and restarts nodes when they are due.
func (j *injector) runEvents(events []event, duration time.Duration) {
	slices.SortStableFunc(events, func(a, b event) int { return cmp.Compare(a.offset, b.offset) })
	for start := time.Now(); time.Since(start) < duration; {
		for len(events) > 0 && events[0].offset <= time.Since(start) {
			logEvent(j.t, "%s", events[0].description)
			events[0].run()
			events = events[1:]
		}
		j.restartDueNodes()
		delay := restartPollInterval
		if len(events) > 0 {
			delay = min(delay, events[0].offset-time.Since(start))
		}
		time.Sleep(delay)
	}
	for _, late := range events {
		if late.endsFault {
			logEvent(j.t, "%s", late.description)
			late.run()
		}
	}
}

func (j *injector) restartDueNodes() {
	for _, index := range j.cluster.ListNodes() {
		j.mutex.Lock()
		restartTime, isStopped := j.restartTimes[index]
		isDue := isStopped && !time.Now().Before(restartTime)
		if isDue {
			delete(j.restartTimes, index)
		}
		j.mutex.Unlock()
		if isDue {
			logEvent(j.t, "start %s", j.cluster.Config.Nodes[index].Name)
			j.startNode(index)
		}
	}
}

// startNode fails the test if the node refuses to start: no fault of one drive may stop its other drives.
func (j *injector) startNode(index int) { requireNoError(j.t, j.cluster.TryStart(index)) }

// stopNodes calls stop, and schedules the restart of the nodes.
func (j *injector) stopNodes(stop func(...int), downtime time.Duration, indexes ...int) {
	stop(indexes...)
	j.mutex.Lock()
	defer j.mutex.Unlock()
	for _, index := range indexes {
		if restartTime := time.Now().Add(downtime); restartTime.After(j.restartTimes[index]) {
			j.restartTimes[index] = restartTime
		}
	}
}

// wait sleeps for duration, or until the faults or ctx end.
func (j *injector) wait(ctx context.Context, duration time.Duration) {
	select {
	case <-time.After(duration):
	case <-j.ended:
	case <-ctx.Done():
	}
}

func (j *injector) hasEnded() bool {
	select {
	case <-j.ended:
		return true
	default:
		return false
	}
}

// setPointDelays makes every arrival at the fault points wait, until the faults end.
func (j *injector) setPointDelays(delays map[fault.Point]time.Duration) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.pointDelays = delays
}

// partition keeps the network change that block makes for the given time.
func (j *injector) partition(duration time.Duration, block func()) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.partitions[&block] = true
	block()
	j.background.Go(func() {
		j.wait(context.Background(), duration)
		j.mutex.Lock()
		defer j.mutex.Unlock()
		delete(j.partitions, &block)
		j.cluster.Network.Heal()
		for other := range j.partitions {
			(*other)()
		}
	})
}

// setNodeFaults injects faults into the current process of a node for the given time.
func (j *injector) setNodeFaults(index int, duration time.Duration, faults node.Faults) {
	running := j.cluster.Node(index)
	if running == nil {
		return
	}
	apply := func(faults node.Faults) {
		if err := running.SetFaults(faults); err != nil {
			j.t.Error(err)
		}
	}
	apply(faults)
	j.background.Go(func() {
		j.wait(context.Background(), duration)
		apply(node.Faults{})
	})
}

func (j *injector) addTrigger(added trigger) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.triggers = append(j.triggers, &added)
}

// reachPoint is the cluster's fault hook.
func (j *injector) reachPoint(ctx context.Context, nodeIndex int, point fault.Point) {
	j.mutex.Lock()
	position := slices.IndexFunc(j.triggers, func(armed *trigger) bool { return armed.point == point })
	var fired *trigger
	if position >= 0 {
		if j.triggers[position].skipCount--; j.triggers[position].skipCount < 0 {
			fired = j.triggers[position]
			j.triggers = slices.Delete(j.triggers, position, position+1)
			j.background.Add(1)
		}
	}
	delay := j.pointDelays[point]
	j.mutex.Unlock()
	if delay > 0 {
		j.wait(ctx, delay)
	}
	if fired != nil {
		defer j.background.Done()
		logEvent(j.t, "point %s on %s: %s", point, j.cluster.Config.Nodes[nodeIndex].Name, fired.description)
		fired.run(ctx, nodeIndex)
	}
}

// endFaults ends every transient fault and starts every node.
func (j *injector) endFaults() {
	logEvent(j.t, "faults end")
	j.mutex.Lock()
	j.triggers = nil
	j.mutex.Unlock()
	close(j.ended)
	j.background.Wait()
	for _, index := range j.cluster.ListNodes() {
		for _, drive := range j.cluster.Disks(index).Drives {
			drive.InjectErrors(nil)
		}
		j.startNode(index)
	}
}
