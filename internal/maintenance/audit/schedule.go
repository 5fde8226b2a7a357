package audit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/maintenance"
)

// HeaderModifier commits the changes, if any, that modify makes to a copy of the map's header.
type HeaderModifier interface {
	ModifyHeader(ctx context.Context, modify func(*clusterpb.Header)) error
}

// auditor audits each range of its node's shares at a fixed phase of the audit period. The map records
// up to which time each share is complete, so an audit that a restart interrupts or misses is made later.
type auditor struct {
	*maintenance.Runner
	modifier        HeaderModifier
	auditedKeys     prometheus.Counter
	danglingEntries prometheus.Counter
}

// Start adds the periodic audit to runner.
func Start(runner *maintenance.Runner, modifier HeaderModifier) {
	a := &auditor{
		Runner: runner, modifier: modifier,
		auditedKeys:     runner.NewCounter("audited_keys_total", "Index keys compared with the extent table."),
		danglingEntries: runner.NewCounter("dangling_entries_total", "Locators found to address no stored record."),
	}
	runner.Schedule("audit the index", a.auditOwnShares)
}

func (a *auditor) auditOwnShares(ctx context.Context) error {
	shares := a.ListOwnShares()
	if len(shares) == 0 {
		return nil
	}
	if len(a.Source.Map().Header.AuditedUntilMs) != maintenance.ShareCount {
		return modifyHeader(ctx, a.modifier, func(header *clusterpb.Header) {
			if len(header.AuditedUntilMs) != maintenance.ShareCount {
				header.AuditedUntilMs = slices.Repeat([]int64{a.Clock.Now().UnixMilli()}, maintenance.ShareCount)
			}
		})
	}
	routes, err := maintenance.CallWithTimeout(ctx, a.Index.ListRoutes)
	if err != nil {
		return fmt.Errorf("list ranges: %w", err)
	}
	if err := checkCoverage(routes); err != nil {
		return err
	}
	var failures []error
	for share, fromMs := range a.Source.Map().Header.AuditedUntilMs {
		if slices.Contains(shares, share) {
			failures = append(failures, a.auditShare(ctx, share, fromMs, routes))
		}
	}
	return errors.Join(failures...)
}

// checkCoverage returns an error unless routes, which are sorted by their start keys, contain every key.
// A range that is missing from them may be due in any share.
func checkCoverage(routes []*indexpb.Route) error {
	var coveredEnd []byte
	for _, route := range routes {
		if bytes.Compare(route.StartKey, coveredEnd) > 0 {
			break
		}
		if len(route.EndKey) == 0 {
			return nil
		}
		if bytes.Compare(route.EndKey, coveredEnd) > 0 {
			coveredEnd = route.EndKey
		}
	}
	return errors.New("list ranges: no reachable store has the range of some keys")
}

// auditShare audits the ranges of routes that are in share and became due after fromMs.
func (a *auditor) auditShare(ctx context.Context, share int, fromMs int64, routes []*indexpb.Route) error {
	toMs := a.Clock.Now().UnixMilli()
	periodMs := a.Source.Map().Settings().AuditPeriodMs
	var results []error
	for _, route := range routes {
		if rangeID := route.RangeId; maintenance.FindShare(rangeID) == share && maintenance.IsDue(rangeID, periodMs, fromMs, toMs) {
			results = append(results, a.auditRange(ctx, route))
		}
	}
	if err := errors.Join(results...); err != nil || len(results) == 0 {
		return err
	}
	return modifyHeader(ctx, a.modifier, func(header *clusterpb.Header) {
		if share < len(header.AuditedUntilMs) {
			header.AuditedUntilMs[share] = toMs
		}
	})
}

// auditRange reports dangling entries by key, restores the quarantined extents that they refer to, and
// records the entries that remain.
func (a *auditor) auditRange(ctx context.Context, route *indexpb.Route) error {
	for {
		report, err := Run(ctx, a.Index, a.Table, route.StartKey, route.EndKey)
		a.auditedKeys.Add(float64(report.KeyCount))
		a.danglingEntries.Add(float64(report.DanglingCount))
		for _, entry := range report.Dangling {
			a.Logger.Error("dangling index entry", "bucket_id", entry.BucketID, "key", entry.Key, "extent_id", entry.ExtentID, "reason", entry.Reason)
		}
		for _, row := range report.quarantinedExtents {
			err = errors.Join(err, a.RestoreExtent(ctx, row))
		}
		if err != nil {
			return err
		}
		if len(report.quarantinedExtents) == 0 {
			return Record(ctx, a.modifier, report)
		}
	}
}

// Record replaces the map's count of dangling entries among the keys of a complete audit.
func Record(ctx context.Context, modifier HeaderModifier, report Report) error {
	return modifyHeader(ctx, modifier, func(header *clusterpb.Header) {
		counts := slices.DeleteFunc(header.DanglingEntries, func(entries *clusterpb.DanglingEntries) bool { return report.span.Contains(entries.FirstKey) })
		if report.DanglingCount > 0 {
			first := report.Dangling[0]
			counts = append(counts, &clusterpb.DanglingEntries{FirstKey: indexkey.Encode(first.BucketID, first.Key), Count: report.DanglingCount})
		}
		slices.SortFunc(counts, func(a, b *clusterpb.DanglingEntries) int { return bytes.Compare(a.FirstKey, b.FirstKey) })
		header.DanglingEntries = counts[:min(len(counts), maxRecordedSpans)]
	})
}

// modifyHeader changes the map only if modify changes the header.
func modifyHeader(ctx context.Context, modifier HeaderModifier, modify func(*clusterpb.Header)) error {
	ctx, cancel := context.WithTimeout(ctx, maintenance.CallTimeout)
	defer cancel()
	return modifier.ModifyHeader(ctx, modify)
}
