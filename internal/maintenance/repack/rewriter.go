package repack

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tristore/tristore/internal/buffer"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/control/rewrite"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/extent/packer"
	"github.com/tristore/tristore/internal/extent/reader"
	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/maintenance"
)

// Crash and pause points, one after each step of a rewrite.
const (
	PointBeforeAllocate fault.Point = "repack.before_allocate"
	PointAfterAllocate  fault.Point = "repack.after_allocate"
	PointAfterStripe    fault.Point = "repack.after_stripe"
	PointAfterSeal      fault.Point = "repack.after_seal"
	PointBeforeRelocate fault.Point = "repack.before_relocate" // Before each batch of relocations.
	PointAfterRelocate  fault.Point = "repack.after_relocate"
)

// FaultPoints lists the package's fault points.
var FaultPoints = []fault.Point{PointBeforeAllocate, PointAfterAllocate, PointAfterStripe, PointAfterSeal, PointBeforeRelocate, PointAfterRelocate}

// ErrOutdatedPlan reports that the records must be measured again.
var ErrOutdatedPlan = errors.New("the plan predates an erasure request")

// Rewriter executes plans. It is safe for concurrent use.
type Rewriter struct {
	maintenance.Dependencies
	Limits Limits
	reader *reader.Reader
	packer *packer.Packer
	hook   fault.Hook

	rewrittenBytes, nameTableBytes, rejectedOutputs prometheus.Counter
}

// NewRewriter returns a Rewriter. inputs uses drive.ClassRepack.
func NewRewriter(runner *maintenance.Runner, inputs *reader.Reader, outputs *packer.Packer, limits Limits, hook fault.Hook) *Rewriter {
	return &Rewriter{
		Dependencies: runner.Dependencies, Limits: limits, reader: inputs, packer: outputs, hook: hook,
		rewrittenBytes:  runner.NewCounter("rewritten_bytes_total", "Object bytes moved by repacking, compaction and re-encoding."),
		nameTableBytes:  runner.NewCounter("name_table_bytes_total", "Bytes of the name tables that repacking and erasure have written."),
		rejectedOutputs: runner.NewCounter("unverified_outputs_total", "Repacked extents that were abandoned because reading them back failed."),
	}
}

// Execute moves the records of plan to new extents, and empties plan. A record that cannot be read stays
// where it is and does not stop the others; readErr is one such failure, and matches format.ErrCorrupt only if all do.
func (r *Rewriter) Execute(ctx context.Context, plan *Plan, batch *controlpb.RewriteLease) (readErr, err error) {
	defer func() { *plan = Plan{StartedMs: plan.StartedMs} }()
	for len(plan.records) > 0 && err == nil {
		var recordErr error
		recordErr, err = r.writeOutput(ctx, plan, batch)
		readErr = selectReadError(readErr, recordErr)
	}
	return readErr, err
}

// writeOutput is Execute for one output. It leaves those records in plan that it does not reach within maxCopyDuration.
func (r *Rewriter) writeOutput(ctx context.Context, plan *Plan, batch *controlpb.RewriteLease) (readErr, err error) {
	ctx, cancel := context.WithTimeout(ctx, maintenance.TaskTimeout)
	defer cancel()
	request, ok := rewrite.PlanAllocation(r.Source.Map(), batch.Reason, erasure.Geometry(batch.OutputGeometry))
	if !ok {
		return nil, cluster.ErrNoWritableGroup
	}
	if err := plan.mergeRecords(ctx, r.Index); err != nil {
		return nil, err
	}
	// Control converts OutputBytes to the bytes of a slot by the three-site code.
	threeSiteGeometry := erasure.DefaultGeometry(request.RepackWidth)
	geometry := cmp.Or(request.Geometry, threeSiteGeometry)
	request.OutputBytes = plan.recordBytes * uint64(threeSiteGeometry.DataShards()) / uint64(geometry.DataShards())
	r.hook.Reach(PointBeforeAllocate)
	output, err := r.packer.Open(ctx, request)
	if err != nil {
		return nil, err
	}
	defer output.Close(ctx)
	r.hook.Reach(PointAfterAllocate)
	if err := r.checkErasureRequest(ctx, plan); err != nil {
		return nil, err
	}
	if err := r.moveNamesToTable(ctx, plan, request, output); err != nil {
		return nil, err
	}

	written, readErr, err := r.copyRecords(ctx, plan, output)
	if err != nil || len(written) == 0 {
		return readErr, err
	}
	if err := output.Seal(ctx); err != nil {
		return readErr, err
	}
	r.hook.Reach(PointAfterSeal)
	if err := verifyOutput(ctx, output, written); err != nil {
		r.rejectedOutputs.Inc()
		return readErr, err
	}
	return readErr, r.relocateRecords(ctx, output, written, plan)
}

// checkErasureRequest follows the allocation of an output. An erasure ignores the extents that are allocated
// after its request, so a plan from before the request must not copy a deleted record into one.
func (r *Rewriter) checkErasureRequest(ctx context.Context, plan *Plan) error {
	clusterMap, err := maintenance.CallWithTimeout(ctx, r.Source.RefreshMap)
	if err == nil && r.isOutdated(plan, clusterMap) {
		return ErrOutdatedPlan
	}
	return err
}

func (r *Rewriter) isOutdated(plan *Plan, clusterMap *cluster.Map) bool {
	return plan.StartedMs < cluster.DiscardFutureTime(clusterMap.Header.ErasureRequestedMs, r.Clock.Now().UnixMilli())
}

// readStripe returns those of planned whose sources are all readable, their contents, and one failure.
func (r *Rewriter) readStripe(ctx context.Context, planned []*outputRecord) (readable []*outputRecord, records []format.Record, readErr error) {
	var entries []format.RecordEntry
	for _, record := range planned {
		for _, source := range record.sources {
			entries = append(entries, format.RecordEntry{Owner: record.getStoredOwner(), Locator: source})
		}
	}
	sources, failures := r.reader.ReadRecords(ctx, entries)
	for _, record := range planned {
		count := len(record.sources)
		if err := errors.Join(failures[:count]...); err == nil {
			readable = append(readable, record)
			records = append(records, concatenateRecords(sources[:count], record.countBytes()))
		} else {
			readErr = selectReadError(readErr, fmt.Errorf("read a record of key %q in bucket %d: %w", record.Key, record.BucketID, err))
		}
		for _, source := range sources[:count] {
			record.checksums = append(record.checksums, source.Checksums)
			source.Data.Release()
		}
		sources = sources[count:]
		failures = failures[count:]
	}
	return readable, records, readErr
}

// selectReadError prefers a failure that a retry may resolve to corruption. Either argument may be nil.
func selectReadError(previous, next error) error {
	if errors.Is(previous, format.ErrCorrupt) {
		return cmp.Or(next, previous)
	}
	return cmp.Or(previous, next)
}

// concatenateRecords returns a record with a reference of its own. A single source keeps its checksums.
// A merged record has the sum of their seeds, by which a metadata recovery finds the locators that it replaces.
func concatenateRecords(sources []format.Record, byteCount int) format.Record {
	if len(sources) == 1 {
		sources[0].Data.Retain()
		return sources[0]
	}
	data, offset := buffer.Get(byteCount), 0
	var seed uint32
	for _, source := range sources {
		offset += copy(data.Bytes[offset:], source.Data.Bytes)
		seed += source.Checksums.Seed
	}
	return format.Record{Owner: sources[0].Owner, Data: data, Checksums: format.ComputeChecksumsWithSeed(data.Bytes, seed)}
}

// verifyOutput compares what the drives hold with written, and takes each locator from the stored record table.
func verifyOutput(ctx context.Context, output *packer.Extent, written []*outputRecord) error {
	verifiedCount := 0
	err := output.Verify(ctx, func(entry format.RecordEntry, data []byte) error {
		if verifiedCount == len(written) || !written[verifiedCount].matches(entry.Owner, data) {
			return fmt.Errorf("%w: record %d, of key %q in bucket %d, differs from its input", format.ErrCorrupt, verifiedCount, entry.Key, entry.BucketID)
		}
		written[verifiedCount].locator = entry.Locator
		verifiedCount++
		return nil
	})
	if err == nil && verifiedCount != len(written) {
		return fmt.Errorf("%w: the output has %d records, expected %d", format.ErrCorrupt, verifiedCount, len(written))
	}
	return err
}

// matches reports whether data is the concatenation of the sources, by the checksums that were stored with them.
func (r *outputRecord) matches(owner format.Owner, data []byte) bool {
	if owner != r.getStoredOwner() || len(data) != r.countBytes() {
		return false
	}
	for index, source := range r.sources {
		if r.checksums[index].Seed != source.ChecksumSeed || !r.checksums[index].Matches(data[:source.Length]) {
			return false
		}
		data = data[source.Length:]
	}
	return true
}
