package audit

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/maintenance"
	"github.com/tristore/tristore/internal/maintenance/rangejob"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/rpc"
)

// HeaderModifier commits the changes, if any, that modify makes to a copy of the map's header.
type HeaderModifier interface {
	ModifyHeader(ctx context.Context, modify func(*clusterpb.Header)) error
}

// auditor audits each range that its store leads at a fixed phase of the audit period, and on request.
type auditor struct {
	rangejob.Store
	modifier        HeaderModifier
	auditedKeys     prometheus.Counter
	danglingEntries prometheus.Counter
	// firstPass stands for the last pass of a range while passes cannot be stored, so that an upgrade's restarts audit nothing.
	firstPass func() *indexpb.CompletedPass
}

// Start adds the periodic audit to store, and serves the requests of a Coordinator.
func Start(store rangejob.Store, transport *rpc.Transport, modifier HeaderModifier) {
	a := &auditor{
		Store: store, modifier: modifier,
		auditedKeys:     store.NewCounter("audited_keys_total", "Index keys compared with the extent table."),
		danglingEntries: store.NewCounter("dangling_entries_total", "Locators found to address no stored record."),
		firstPass:       sync.OnceValue(func() *indexpb.CompletedPass { return &indexpb.CompletedPass{StartMs: store.Clock.Now().UnixMilli()} }),
	}
	store.Start(rangejob.Job{Kind: indexpb.CompletedPass_PERIODIC_AUDIT, Task: "audit the index", NewPlanner: a.newPlanner})
	auditMethod.Handle(transport, a.handleAudit)
}

func (a *auditor) newPlanner(now time.Time) rangejob.Planner {
	clusterMap := a.Source.Map()
	periodMs := clusterMap.Settings().AuditPeriodMs
	return func(led rangejob.Range) (*rangejob.Pass, error) {
		if led.LastPass == nil && !clusterMap.Supports(release.RangeJobs) {
			led.LastPass = a.firstPass()
		}
		if !led.IsPeriodDue(periodMs, now) {
			return nil, nil
		}
		pass := &rangejob.Pass{Run: func(ctx context.Context) error { return a.auditRange(ctx, led.Span) }}
		if led.LastPass != nil {
			pass.DueMs = led.LastPass.StartMs + periodMs
		}
		return pass, nil
	}
}

// auditRange reports dangling entries by key, restores the quarantined extents that they refer to, and
// records the entries that remain.
func (a *auditor) auditRange(ctx context.Context, span indexkey.Span) error {
	for {
		report, err := Run(ctx, a.Index, a.Table, span.Start, span.End)
		a.auditedKeys.Add(float64(report.KeyCount))
		a.danglingEntries.Add(float64(report.DanglingCount))
		for _, entry := range report.Dangling {
			a.Logger.Error("dangling index entry", "bucket_id", entry.BucketID, "key", entry.Key, "extent_id", entry.ExtentID, "reason", entry.Reason)
		}
		for _, row := range report.quarantinedExtents {
			err = errors.Join(err, a.RestoreExtent(ctx, row))
		}
		if err != nil || report.DanglingCount == 0 && len(a.Source.Map().Header.DanglingEntries) == 0 {
			return err
		}
		if len(report.quarantinedExtents) == 0 {
			return modifyHeader(ctx, a.modifier, report.replaceCounts)
		}
	}
}

// replaceCounts replaces the header's count of dangling entries among the keys of r, which is complete.
func (r *Report) replaceCounts(header *clusterpb.Header) {
	counts := slices.DeleteFunc(header.DanglingEntries, func(entries *clusterpb.DanglingEntries) bool { return r.span.Contains(entries.FirstKey) })
	if r.DanglingCount > 0 {
		first := r.Dangling[0]
		counts = append(counts, &clusterpb.DanglingEntries{FirstKey: indexkey.Encode(first.BucketID, first.Key), Count: r.DanglingCount})
	}
	slices.SortFunc(counts, func(a, b *clusterpb.DanglingEntries) int { return bytes.Compare(a.FirstKey, b.FirstKey) })
	header.DanglingEntries = counts[:min(len(counts), maxRecordedSpans)]
}

// modifyHeader changes the map only if modify changes the header.
func modifyHeader(ctx context.Context, modifier HeaderModifier, modify func(*clusterpb.Header)) error {
	ctx, cancel := context.WithTimeout(ctx, maintenance.CallTimeout)
	defer cancel()
	return modifier.ModifyHeader(ctx, modify)
}
