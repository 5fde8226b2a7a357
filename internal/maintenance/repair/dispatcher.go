package repair

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/erasure"
)

const (
	maxRunningTasks = 64
	// maxTasksPerDrive keeps one slow destination from occupying the maintainer.
	maxTasksPerDrive = 4
	// pollDelayPerRow lengthens the poll interval, which bounds the rows per second that control sends.
	pollDelayPerRow = 5 * time.Millisecond
	maxRetryDelay   = 2 * time.Minute
	// secondPassDelay lets the reports of damage that the first pass has repaired arrive before the second starts.
	secondPassDelay = 4 * time.Second
)

// dispatcher runs the tasks of the groups that the node maintains, lowest margin first. Only the
// goroutine of run uses its fields.
type dispatcher struct {
	service *Service
	// rows has the extents that had work at the last poll.
	rows map[uint64]*clusterpb.Extent
	// queue has the next task of each row that is neither running nor waiting for a retry, in order.
	queue        []*task
	running      map[uint64]runningTask // By extent ID.
	driveTasks   map[uint64]int
	failures     map[uint64]failure
	results      chan taskResult
	nextPollTime time.Time
	backlogs     slotBacklogs
	// polledVersion is that of the map at the last poll, which covered polledGroupIDs.
	polledVersion  uint64
	polledGroupIDs []uint32
}

type runningTask struct {
	destinationDriveID uint64
	cancel             context.CancelFunc
}

type failure struct {
	count     int
	retryTime time.Time
	online    erasure.SlotSet // A change of the online slots ends the delay.
	// state is that of the row that failed. A change, such as the final seal, discards the failure.
	state clusterpb.Extent_State
	// isSecondPass means that the next task repeats a slot after errDamageReported, which did not raise count.
	isSecondPass bool
	// salvagedSlots lack only the stripes that are undecodable with online, in that generation of the group. They are those
	// that the row cannot record, as before release.SalvagedShards.
	salvagedSlots erasure.SlotSet
	generation    uint64
}

// addAttempt returns f after a further failed task. A lost stripe fails the rebuild of every slot, so it causes
// no delay until all missing slots have the extent's other stripes.
func (f failure) addAttempt(failed *task, err error) failure {
	next := failure{count: f.count + 1, online: failed.online, state: failed.row.GetState(), generation: failed.group.GetGeneration()}
	if next.generation == f.generation && next.online == f.online {
		next.salvagedSlots = f.salvagedSlots
	}
	if errors.Is(err, errLostStripe) {
		if !failed.isCopy {
			next.salvagedSlots = next.salvagedSlots.With(failed.slot)
		}
		if !findRebuildableSlots(failed.row, failed.online).Subtract(next.salvagedSlots).IsEmpty() {
			return next
		}
	}
	next.retryTime = time.Now().Add(min(time.Second<<min(f.count, 10), maxRetryDelay))
	return next
}

type taskResult struct {
	task *task
	row  *clusterpb.Extent
	err  error
}

func newDispatcher(service *Service) *dispatcher {
	return &dispatcher{
		service: service, running: map[uint64]runningTask{}, driveTasks: map[uint64]int{}, failures: map[uint64]failure{},
		results: make(chan taskResult, maxRunningTasks),
	}
}

func (d *dispatcher) run(ctx context.Context) {
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	mapChanged := d.service.config.Source.MapChanged()
	for {
		select {
		case <-ctx.Done():
			return
		case result := <-d.results:
			d.finishTask(ctx, result)
		case <-mapChanged:
			mapChanged = d.service.config.Source.MapChanged()
			if now := time.Now(); !now.Before(d.nextPollTime) && d.hasNewWork() {
				d.refreshRows(ctx, now)
				d.planQueue()
			}
		case now := <-ticker.C:
			if !now.Before(d.nextPollTime) {
				d.refreshRows(ctx, now)
			}
			d.cancelOfflineTasks()
			d.planQueue()
		}
		d.startTasks(ctx)
	}
}

// hasNewWork reports whether a maintained group with a rebuilding slot or a move has changed since the last poll, or has
// come from another maintainer. Neither waits for the next tick: the extents may be the weakest, and few moves run at once.
func (d *dispatcher) hasNewWork() bool {
	clusterMap := d.service.config.Source.Map()
	return slices.ContainsFunc(d.service.listGroupsToPoll(clusterMap), func(groupID uint32) bool {
		group := clusterMap.Groups[groupID]
		return hasSlotWork(group) && (group.ModifiedVersion > d.polledVersion || !slices.Contains(d.polledGroupIDs, groupID))
	})
}

func (d *dispatcher) refreshRows(ctx context.Context, now time.Time) {
	d.service.logFailure(ctx, "degraded extents could not be listed", d.poll(ctx))
	d.nextPollTime = now.Add(time.Duration(len(d.rows)) * pollDelayPerRow)
}

func (d *dispatcher) poll(ctx context.Context) error {
	clusterMap := d.service.config.Source.Map()
	groupIDs := d.service.listGroupsToPoll(clusterMap)
	d.polledVersion, d.polledGroupIDs = clusterMap.Version, slices.Clone(groupIDs)
	degraded, err := d.service.listExtents(ctx, groupIDs, cluster.DegradedExtents)
	if err != nil {
		return err
	}
	groupIDs = slices.DeleteFunc(groupIDs, func(groupID uint32) bool { return clusterMap.Groups[groupID].Move == nil })
	uncopied, err := d.service.listExtents(ctx, groupIDs, cluster.UncopiedExtents)
	if err != nil {
		return err
	}
	d.rows = map[uint64]*clusterpb.Extent{}
	for _, row := range append(degraded, uncopied...) {
		d.rows[row.Id] = row
	}
	d.backlogs = d.backlogs.updateBacklogs(d.rows)
	maps.DeleteFunc(d.failures, func(extentID uint64, _ failure) bool { return d.rows[extentID] == nil })
	return nil
}

func compareTasks(first, second *task) int {
	return cmp.Or(cmp.Compare(first.priority, second.priority), cmp.Compare(first.row.Id, second.row.Id))
}

// cancelOfflineTasks ends the tasks whose destination is offline. A write to it may never return, and the other
// slots of the extent wait for the task.
func (d *dispatcher) cancelOfflineTasks() {
	clusterMap := d.service.config.Source.Map()
	for _, running := range d.running {
		if !clusterMap.IsDriveOnline(running.destinationDriveID) {
			running.cancel()
		}
	}
}

// planQueue computes every margin again, from the current map.
func (d *dispatcher) planQueue() {
	clusterMap, now := d.service.config.Source.Map(), time.Now()
	d.queue = nil
	for extentID, row := range d.rows {
		if d.failures[extentID].state != row.State {
			delete(d.failures, extentID)
		}
		failed := d.failures[extentID]
		next := planTask(clusterMap, row, failed.count)
		if _, isRunning := d.running[extentID]; next == nil || isRunning {
			continue
		}
		// Before release.SalvagedShards, a move can end without the copy of an unrecoverable extent, so each change of the slots ends its delay.
		if !now.Before(failed.retryTime) || next.online != failed.online || row.Unrecoverable && next.group.Generation != failed.generation {
			d.queue = append(d.queue, next)
		}
	}
	slices.SortFunc(d.queue, compareTasks)
}

func (d *dispatcher) startTasks(ctx context.Context) {
	d.queue = slices.DeleteFunc(d.queue, func(next *task) bool {
		if len(d.running) >= maxRunningTasks || d.driveTasks[next.destination.DriveID] >= maxTasksPerDrive {
			return false
		}
		next.minBytesPerSecond = d.backlogs.computeMinRate(next, d.service.config.Source.Map().Settings())
		ctx, cancel := context.WithCancel(ctx)
		d.running[next.row.Id] = runningTask{next.destination.DriveID, cancel}
		d.driveTasks[next.destination.DriveID]++
		d.service.workers.Go(func(context.Context) {
			defer cancel()
			row, err := d.service.runTask(ctx, next)
			d.results <- taskResult{next, row, err}
		})
		return true
	})
	d.service.metrics.queuedExtents.Set(float64(len(d.queue) + len(d.running)))
}

func (d *dispatcher) finishTask(ctx context.Context, result taskResult) {
	finished, extentID := result.task, result.task.row.Id
	delete(d.running, extentID)
	if d.driveTasks[finished.destination.DriveID]--; d.driveTasks[finished.destination.DriveID] == 0 {
		delete(d.driveTasks, finished.destination.DriveID)
	}
	listed := d.rows[extentID]
	if result.row == nil || listed == nil {
		delete(d.rows, extentID)
		return
	}
	if result.row.Revision > listed.Revision {
		d.rows[extentID] = result.row
	}
	if result.err != nil && finished.isCopy && isMoveCancelled(d.service.config.Source.Map(), finished.group.Id, finished.group.Generation) {
		return
	}
	if previous := d.failures[extentID]; errors.Is(result.err, errDamageReported) && !previous.isSecondPass {
		d.failures[extentID] = failure{count: previous.count, retryTime: time.Now().Add(secondPassDelay), online: finished.online, state: finished.row.State, isSecondPass: true}
		return
	}
	if result.err != nil {
		d.failures[extentID] = d.failures[extentID].addAttempt(finished, result.err)
		if errors.Is(result.err, errDamageReported) {
			return
		}
		d.service.metrics.failures.Inc()
		d.service.logFailure(ctx, "shard could not be rebuilt", result.err, "extent_id", extentID, "slot", finished.slot, "attempt", d.failures[extentID].count)
	} else {
		delete(d.failures, extentID)
		d.service.metrics.shards.WithLabelValues(finished.class.String()).Add(float64(1 + finished.secondarySlots.Count()))
	}
	failed := d.failures[extentID]
	if next := planTask(d.service.config.Source.Map(), d.rows[extentID], failed.count); next != nil && failed.retryTime.IsZero() {
		index, _ := slices.BinarySearchFunc(d.queue, next, compareTasks)
		d.queue = slices.Insert(d.queue, index, next)
	}
}
