package repack

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/extent/packer"
	"github.com/tristore/tristore/internal/maintenance"
)

// maxCopyDuration ends an output early on a slow link, so that its verification and its relocations fit into its timeout.
const maxCopyDuration = maintenance.TaskTimeout / 3

// copyRecords appends the readable records of plan to output, and reads each stripe while it writes the previous one.
// Unless it fails, plan keeps only the records that it has not reached.
func (r *Rewriter) copyRecords(ctx context.Context, plan *Plan, output *packer.Extent) (written []*outputRecord, readErr, err error) {
	stripes, startTime := plan.divideIntoStripes(output.Geometry(), r.Limits), time.Now()
	writes, ctx := errgroup.WithContext(ctx)
	writes.SetLimit(1)
	for ; len(stripes) > 0 && time.Since(startTime) < maxCopyDuration && ctx.Err() == nil; stripes = stripes[1:] {
		readable, records, err := r.readStripe(ctx, stripes[0])
		if readErr = selectReadError(readErr, err); len(records) == 0 {
			continue
		}
		written = append(written, readable...)
		writes.Go(func() error { return r.appendStripe(ctx, output, records) })
	}
	plan.keepRecords(slices.Concat(stripes...))
	contextErr := ctx.Err() // Wait cancels ctx.
	if err := writes.Wait(); err != nil || contextErr != nil {
		return nil, nil, cmp.Or(err, contextErr)
	}
	return written, readErr, nil
}

// appendStripe releases records. ctx has ended if an earlier stripe has failed.
func (r *Rewriter) appendStripe(ctx context.Context, output *packer.Extent, records []format.Record) error {
	if err := ctx.Err(); err != nil {
		for _, record := range records {
			record.Data.Release()
		}
		return err
	}
	if err := output.AppendStripe(ctx, records); err != nil {
		return err
	}
	r.hook.Reach(PointAfterStripe)
	return nil
}

// keepRecords replaces the records of p by some of them.
func (p *Plan) keepRecords(records []*outputRecord) {
	p.records, p.recordBytes = records, 0
	for _, record := range records {
		p.recordBytes += uint64(record.countBytes())
	}
}
