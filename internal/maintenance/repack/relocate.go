package repack

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/extent/packer"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/maintenance"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/timing"
)

// A node relocates at most 1,000 records per second, a quarter of what one range is expected to commit.
const (
	relocationBatchSize = 128
	relocationPause     = 128 * time.Millisecond
)

// concurrentRowUpdates rows of inputs are updated at once. Each update takes two or three round trips between sites.
const concurrentRowUpdates = 32

// runsPerBatch runs of consecutive keys form a batch.
const runsPerBatch = 8

// divideIntoBatches takes the runs of each batch from distant parts of sorted. The mutations of a run go to
// one range, where they share log entries, and a range at its write limit delays only a part of the batch.
func divideIntoBatches[Record any](sorted []Record) [][]Record {
	batches := make([][]Record, (len(sorted)+relocationBatchSize-1)/relocationBatchSize)
	for runIndex, run := range slices.Collect(slices.Chunk(sorted, relocationBatchSize/runsPerBatch)) {
		batchIndex := runIndex % len(batches)
		batches[batchIndex] = append(batches[batchIndex], run...)
	}
	return batches
}

// recordOutput adds outputID to the rows of the inputs of records. Their tombstones then show a metadata recovery that
// the records were not deleted, even if nothing else remains of the output.
func (r *Rewriter) recordOutput(ctx context.Context, outputID uint64, records []*outputRecord) error {
	if !r.Source.Map().Supports(release.RecordedOutputs) {
		return nil
	}
	isInput := map[uint64]bool{}
	for _, record := range records {
		for _, source := range record.sources {
			isInput[source.ExtentId] = true
		}
	}
	var updates errgroup.Group
	updates.SetLimit(concurrentRowUpdates)
	for inputID := range isInput {
		updates.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, maintenance.CallTimeout)
			defer cancel()
			row, err := r.Table.GetExtent(ctx, inputID)
			if err == nil {
				_, err = cluster.ModifyExtent(ctx, r.Table, row, func(current *clusterpb.Extent) bool { return cluster.AddOutput(current, outputID) })
			}
			if err != nil && !errors.Is(err, cluster.ErrExtentNotFound) { // No row refers to a deleted input.
				return fmt.Errorf("record output %x in extent %x: %w", outputID, inputID, err)
			}
			return nil
		})
	}
	return updates.Wait()
}

// relocateRecords makes the index refer to verified records.
func (r *Rewriter) relocateRecords(ctx context.Context, output *packer.Extent, records []*outputRecord, plan *Plan) error {
	if err := r.recordOutput(ctx, output.ID(), records); err != nil {
		return err
	}
	slices.SortStableFunc(records, compareKeys)
	for _, batch := range divideIntoBatches(records) {
		r.hook.Reach(PointBeforeRelocate)
		epoch, err := output.PrepareCommit(ctx)
		if err != nil {
			return err
		}
		if err := r.runWhileAllowed(ctx, plan, func(ctx context.Context) error { return r.relocateBatch(ctx, batch, epoch) }); err != nil {
			return err
		}
		r.hook.Reach(PointAfterRelocate)
		timing.Sleep(ctx, relocationPause)
	}
	return nil
}

// checkRelocation returns why the cached map forbids the relocations of plan.
func (r *Rewriter) checkRelocation(plan *Plan) error {
	switch clusterMap := r.Source.Map(); {
	case clusterMap.AreDeletionsSuspended():
		return cluster.ErrDeletionsSuspended
	case r.isOutdated(plan, clusterMap): // A relocation writes its key to the log, also that of an object that was deleted meanwhile.
		return ErrOutdatedPlan
	}
	return nil
}

// runWhileAllowed calls relocate, and cancels its retries once a map fails checkRelocation.
func (r *Rewriter) runWhileAllowed(ctx context.Context, plan *Plan, relocate func(context.Context) error) error {
	mapChanged := r.Source.MapChanged()
	if err := r.checkRelocation(plan); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- relocate(ctx) }()
	for {
		select {
		case err := <-result:
			return err
		case <-mapChanged:
			mapChanged = r.Source.MapChanged()
			if err := r.checkRelocation(plan); err != nil {
				cancel()
				<-result
				return err
			}
		}
	}
}

// relocateBatch sends one mutation per key.
func (r *Rewriter) relocateBatch(ctx context.Context, records []*outputRecord, epoch uint64) error {
	ctx, cancel := context.WithTimeout(ctx, maintenance.CallTimeout)
	defer cancel()
	byKey := map[index.Key][]*indexpb.Relocation{}
	for _, record := range records {
		relocation := &indexpb.Relocation{OldLocators: record.sources, NewLocator: record.locator}
		relocation.VersionId = record.VersionID
		byKey[record.indexKey()] = append(byKey[record.indexKey()], relocation)
	}
	var mutations errgroup.Group
	for key, relocations := range byKey {
		mutations.Go(func() error {
			err := r.Index.Relocate(ctx, key, epoch, relocations...)
			if errors.Is(err, index.ErrConditionFailed) || errors.Is(err, index.ErrBucketDeleted) {
				return nil // The object was replaced or moved meanwhile. Its copy is garbage in the output.
			}
			if err != nil {
				return fmt.Errorf("relocate key %q in bucket %d: %w", key.Name, key.BucketID, err)
			}
			for _, relocation := range relocations {
				r.rewrittenBytes.Add(float64(relocation.NewLocator.Length))
			}
			return nil
		})
	}
	return mutations.Wait()
}
