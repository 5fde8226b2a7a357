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
	// smallCopiesPerTask copies count as one task if they fill at most one window. Round trips take most of their time.
	smallCopiesPerTask = 4
	// pollDelayPerRow lengthens the poll interval, which bounds the rows per second that control sends.
	pollDelayPerRow = 5 * time.Millisecond
	maxRetryDelay   = 2 * time.Minute
)

// dispatcher runs the tasks of the groups that the node maintains, lowest margin first. Only the
// goroutine of run uses its fields.
type dispatcher struct {
	service *Service
	// rows has the extents that had work at the last poll.
	rows map[uint64]*clusterpb.Extent
	// queue has the next task of each row that is neither running nor waiting for a retry, in order.
	queue        []*task
	isRunning    map[uint64]bool
	driveWeights map[uint64]int
	failures     map[uint64]failure
	results      chan taskResult
	nextPollTime time.Time
	// polledVersion is that of the map at the last poll, which covered polledGroupIDs.
	polledVersion  uint64
	polledGroupIDs []uint32
}

type failure struct {
	count     int
	retryTime time.Time
	online    erasure.SlotSet // A change of the online slots ends the delay.
	// salvagedSlots lack only the stripes that are undecodable with online, in that generation of the group.
	salvagedSlots erasure.SlotSet
	generation    uint64
}

// addAttempt returns f after a further failed task. A lost stripe fails the rebuild of every slot, so it causes
// no delay until all missing slots have the extent's other stripes.
func (f failure) addAttempt(failed *task, err error) failure {
	next := failure{count: f.count + 1, online: failed.online, generation: failed.group.Generation}
	if next.generation == f.generation && next.online == f.online {
		next.salvagedSlots = f.salvagedSlots
	}
	if errors.Is(err, errLostStripe) && cluster.IsSealedData(failed.row) {
		if !failed.isCopy {
			next.salvagedSlots = next.salvagedSlots.With(failed.slot)
		}
		if !failed.row.MissingSlots().Intersect(failed.online).Subtract(next.salvagedSlots).IsEmpty() {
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
		service: service, isRunning: map[uint64]bool{}, driveWeights: map[uint64]int{}, failures: map[uint64]failure{},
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
			if d.hasNewWork() {
				d.refreshRows(ctx)
				d.planQueue()
			}
		case now := <-ticker.C:
			if !now.Before(d.nextPollTime) {
				d.refreshRows(ctx)
			}
			d.planQueue()
		}
		d.startTasks(ctx)
	}
}

// hasNewWork reports whether a maintained group with a rebuilding slot or a move has changed since the last poll, or has
// come from another maintainer. Neither waits for the next poll: the extents may be the weakest, and few moves run at once.
func (d *dispatcher) hasNewWork() bool {
	clusterMap := d.service.config.Source.Map()
	return slices.ContainsFunc(d.service.listGroupsToPoll(clusterMap), func(groupID uint32) bool {
		group := clusterMap.Groups[groupID]
		isNew := group.ModifiedVersion > d.polledVersion || !slices.Contains(d.polledGroupIDs, groupID)
		return isNew && hasSlotWork(group)
	})
}

func (d *dispatcher) refreshRows(ctx context.Context) {
	startTime := time.Now()
	d.service.logFailure(ctx, "degraded extents could not be listed", d.poll(ctx))
	d.nextPollTime = startTime.Add(time.Duration(len(d.rows)) * pollDelayPerRow)
}

func (d *dispatcher) poll(ctx context.Context) error {
	clusterMap := d.service.config.Source.Map()
	d.polledVersion = clusterMap.Version
	groupIDs := d.service.listGroupsToPoll(clusterMap)
	d.polledGroupIDs = slices.Clone(groupIDs)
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
	maps.DeleteFunc(d.failures, func(extentID uint64, _ failure) bool { return d.rows[extentID] == nil })
	return nil
}

func compareTasks(first, second *task) int {
	return cmp.Or(cmp.Compare(first.priority, second.priority), cmp.Compare(first.row.Id, second.row.Id))
}

// planQueue computes every margin again, from the current map.
func (d *dispatcher) planQueue() {
	clusterMap := d.service.config.Source.Map()
	d.queue = nil
	for _, row := range d.rows {
		if next := d.planDueTask(clusterMap, row); next != nil {
			d.queue = append(d.queue, next)
		}
	}
	slices.SortFunc(d.queue, compareTasks)
}

// planDueTask returns nil if row has no work, has a running task, or waits for a retry.
func (d *dispatcher) planDueTask(clusterMap *cluster.Map, row *clusterpb.Extent) *task {
	failed := d.failures[row.Id]
	next := planTask(clusterMap, row, failed.count)
	if next == nil || d.isRunning[row.Id] || time.Now().Before(failed.retryTime) && next.online == failed.online {
		return nil
	}
	return next
}

// computeWeight returns the load of t on its destination, in small copies.
func computeWeight(t *task) int {
	if t.isCopy && t.row.BlockCount <= windowBlocks/smallCopiesPerTask {
		return 1
	}
	return smallCopiesPerTask
}

func (d *dispatcher) startTasks(ctx context.Context) {
	d.queue = slices.DeleteFunc(d.queue, func(next *task) bool {
		if len(d.isRunning) >= maxRunningTasks || d.driveWeights[next.destination.DriveID] >= maxTasksPerDrive*smallCopiesPerTask {
			return false
		}
		d.isRunning[next.row.Id] = true
		d.driveWeights[next.destination.DriveID] += computeWeight(next)
		d.service.workers.Go(func(context.Context) {
			row, err := d.service.runTask(ctx, next)
			d.results <- taskResult{next, row, err}
		})
		return true
	})
	d.service.metrics.queuedExtents.Set(float64(len(d.queue) + len(d.isRunning)))
}

func (d *dispatcher) finishTask(ctx context.Context, result taskResult) {
	finished, extentID := result.task, result.task.row.Id
	delete(d.isRunning, extentID)
	d.driveWeights[finished.destination.DriveID] -= computeWeight(finished)
	if d.driveWeights[finished.destination.DriveID] == 0 {
		delete(d.driveWeights, finished.destination.DriveID)
	}
	listed := d.rows[extentID]
	if result.row == nil || listed == nil {
		delete(d.rows, extentID)
		return
	}
	if result.row.Revision > listed.Revision {
		d.rows[extentID] = result.row
	}
	if result.err != nil {
		d.failures[extentID] = d.failures[extentID].addAttempt(finished, result.err)
		d.service.metrics.failures.Inc()
		d.service.logFailure(ctx, "shard could not be rebuilt", result.err, "extent_id", extentID, "slot", finished.slot, "attempt", d.failures[extentID].count)
	} else {
		delete(d.failures, extentID)
		d.service.metrics.shards.WithLabelValues(finished.class.String()).Add(float64(1 + finished.secondarySlots.Count()))
	}
	if next := d.planDueTask(d.service.config.Source.Map(), d.rows[extentID]); next != nil {
		index, _ := slices.BinarySearchFunc(d.queue, next, compareTasks)
		d.queue = slices.Insert(d.queue, index, next)
	}
}
