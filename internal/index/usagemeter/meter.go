// Package usagemeter measures the usage of buckets by scanning the ranges that an index store leads.
// Mutations maintain no counter. journal/dashboard.md has the alternatives.
//
// Invariants:
//  1. A store scans only after a request, and at most one row per rowInterval.
//  2. A leader does not scan a range again unless the range has changed.
//  3. A report omits the measurement of a changed range if a recent request would have replaced it.
package usagemeter

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"maps"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/rangestate"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/timing"
)

const (
	rowInterval  = 10 * time.Microsecond
	pageRowCount = 2000
	// A measurement is reused for reuseFactor times the duration of its scan, even if the range changes.
	reuseFactor = 10
	// passTimeout is how long a report waits for the pass that it starts. A small store finishes in time.
	passTimeout = time.Second
)

var errSplit = errors.New("the range split during the scan")

type measurement struct {
	keys         indexkey.Span
	buckets      map[uint64]*indexpb.BucketUsage
	appliedIndex uint64
	startTime    time.Time
	// scanDuration is the time that the scan takes at the limited rate.
	scanDuration time.Duration
}

// Meter holds the latest measurement of each range. Report hands a channel to Run, which is the only
// writer of the measurements, and closes the channel after one pass over the ranges. While a pass is in
// progress, Run receives no request, so Report times out and returns the earlier measurements.
type Meter struct {
	logger   *slog.Logger
	requests chan passRequest

	mutex        sync.Mutex
	measurements map[uint64]measurement // By range ID.
}

type passRequest struct {
	host *replication.Host
	done chan struct{}
}

// New returns a Meter, which measures nothing unless Run is running.
func New(logger *slog.Logger) *Meter {
	return &Meter{logger: logger, requests: make(chan passRequest), measurements: map[uint64]measurement{}}
}

// Report starts a pass over the ranges of host, and returns the measurements after at most passTimeout.
func (m *Meter) Report(ctx context.Context, host *replication.Host) *indexpb.UsageReport {
	m.waitForPass(ctx, host)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	passDuration := passTimeout
	for _, measured := range m.measurements {
		passDuration += measured.scanDuration
	}
	report := new(indexpb.UsageReport)
	for rangeID, measured := range m.measurements {
		usage := &indexpb.RangeUsage{StartKey: measured.keys.Start, EndKey: measured.keys.End, Buckets: measured.buckets}
		if status, _ := host.Status(rangeID); !status.IsLeader || status.AppliedIndex != measured.appliedIndex {
			age := time.Since(measured.startTime)
			if age > (reuseFactor+1)*passDuration {
				continue
			}
			usage.AgeMs = max(1, age.Milliseconds())
		}
		report.Ranges = append(report.Ranges, usage)
	}
	return report
}

func (m *Meter) waitForPass(ctx context.Context, host *replication.Host) {
	ctx, cancel := context.WithTimeout(ctx, passTimeout)
	defer cancel()
	done := make(chan struct{})
	select {
	case m.requests <- passRequest{host, done}:
	case <-ctx.Done():
	}
	select {
	case <-done:
	case <-ctx.Done():
	}
}

// Run executes the requested passes until ctx ends.
func (m *Meter) Run(ctx context.Context) {
	for {
		select {
		case request := <-m.requests:
			m.measureRanges(ctx, request.host)
			close(request.done)
		case <-ctx.Done():
			return
		}
	}
}

func (m *Meter) measureRanges(ctx context.Context, host *replication.Host) {
	m.mutex.Lock()
	maps.DeleteFunc(m.measurements, func(rangeID uint64, _ measurement) bool {
		_, isLocal := host.Status(rangeID)
		return !isLocal
	})
	m.mutex.Unlock()
	for _, listed := range host.ListReplicas() {
		rangeID := listed.Descriptor.GroupId
		status, _ := host.Status(rangeID) // the list is as old as the pass
		previous, isMeasured := m.measurements[rangeID]
		isReusable := isMeasured && (previous.appliedIndex == status.AppliedIndex || time.Since(previous.startTime) < reuseFactor*previous.scanDuration)
		if !status.IsLeader || !status.IsVerified || isReusable {
			continue
		}
		measured, err := measureRange(ctx, host, status)
		if ctx.Err() != nil {
			return
		}
		if err != nil {
			m.logger.Debug("the usage of an index range was not measured", "range", rangeID, "error", err)
			continue
		}
		m.mutex.Lock()
		m.measurements[rangeID] = measured
		m.mutex.Unlock()
	}
}

func measureRange(ctx context.Context, host *replication.Host, status replication.ReplicaStatus) (measurement, error) {
	measured := measurement{keys: rangestate.GetSpan(status.Descriptor), appliedIndex: status.AppliedIndex, startTime: time.Now()}
	scan := rangestate.NewUsageScan(measured.keys)
	for !scan.IsComplete() {
		previousRowCount := scan.RowCount
		if err := scanPage(host, status.Descriptor, scan); err != nil {
			return measurement{}, err
		}
		if !timing.Sleep(ctx, time.Duration(scan.RowCount-previousRowCount)*rowInterval) {
			return measurement{}, ctx.Err()
		}
	}
	measured.buckets = scan.Buckets
	measured.scanDuration = time.Duration(scan.RowCount) * rowInterval
	return measured, nil
}

// scanPage takes a view of its own, because an open view keeps obsolete tables on disk.
func scanPage(host *replication.Host, descriptor *replication.Descriptor, scan *rangestate.UsageScan) error {
	view, err := host.ReadLocal(descriptor.GroupId)
	if err != nil {
		return err
	}
	defer view.Close()
	if !bytes.Equal(view.Descriptor().EndKey, descriptor.EndKey) {
		return errSplit
	}
	return scan.AddPage(view, pageRowCount)
}
