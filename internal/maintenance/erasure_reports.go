package maintenance

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

// sweepTolerance is the time that a sweep may need after the end of a file's quarantine.
const sweepTolerance = time.Hour

// ErasureReports holds the latest reports of a node's jobs, for its heartbeats. A nil value discards them.
type ErasureReports struct {
	mutex   sync.Mutex
	reports []*clusterpb.ErasureReport
}

// Publish replaces the report with the same kind and group. report must not be modified afterwards.
func (r *ErasureReports) Publish(report *clusterpb.ErasureReport) {
	r.replaceReports(func(other *clusterpb.ErasureReport) bool {
		return other.Kind == report.Kind && other.GroupId == report.GroupId
	}, report)
}

// RemoveGroup removes the reports of a group that the node no longer maintains.
func (r *ErasureReports) RemoveGroup(groupID uint32) {
	r.replaceReports(func(report *clusterpb.ErasureReport) bool { return report.GroupId == groupID })
}

func (r *ErasureReports) replaceReports(isReplaced func(*clusterpb.ErasureReport) bool, added ...*clusterpb.ErasureReport) {
	if r == nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.reports = append(slices.DeleteFunc(r.reports, isReplaced), added...)
}

// List returns the reports, which must not be modified.
func (r *ErasureReports) List() []*clusterpb.ErasureReport {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.reports)
}

// FileSweep is the result of a search for unneeded shard files.
type FileSweep struct {
	StartMs int64
	// Map is at most as new as the map that assigned the slots to drives.
	Map *cluster.Map
	// FileCount includes the files that are not in Quarantine.
	FileCount  int
	Quarantine FileQuarantine
	// UntrimmedCount counts the files that are longer than the seal of their extent.
	UntrimmedCount int
	// Err is set if the sweep may have missed files.
	Err error
}

// BuildReport claims no erasure while a file remains, because the age of its contents is unknown.
func (s FileSweep) BuildReport(kind clusterpb.ErasureReport_Kind, groupID uint32, settings *clusterpb.Settings) *clusterpb.ErasureReport {
	report := &clusterpb.ErasureReport{Kind: kind, GroupId: groupID, DeadlineMs: s.StartMs + settings.ErasurePeriodMs + sweepTolerance.Milliseconds()}
	if s.Map != nil {
		report.MapVersion = s.Map.Version
	}
	for _, start := range s.Quarantine {
		report.DeadlineMs = min(report.DeadlineMs, start.Add(sweepTolerance).UnixMilli()+settings.QuarantinePeriodMs)
	}
	switch {
	case s.FileCount > 0:
		report.Detail = fmt.Sprintf("%d files, %d of them in quarantine", s.FileCount, len(s.Quarantine))
	case s.UntrimmedCount > 0:
		report.Detail = fmt.Sprintf("%d files are not yet trimmed to the seal of their extent", s.UntrimmedCount)
	case s.Err != nil:
		report.Detail = "a drive could not be examined"
	default:
		report.ErasedBeforeMs = s.StartMs
	}
	return report
}
