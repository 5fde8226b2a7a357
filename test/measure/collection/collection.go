// Package collection measures the passes of garbage collection and of the audit whose cost follows the
// stored objects, on a development cluster of real processes. It exits with status 1 if the audit
// reports a dangling entry.
package collection

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"time"

	"github.com/tristore/tristore/internal/bench"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/devcluster"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/maintenance/audit"
	"github.com/tristore/tristore/internal/timing"
	"github.com/tristore/tristore/test/harness"
)

const (
	pollInterval = 20 * time.Millisecond
	repeatCount  = 3
)

type scenario struct {
	*harness.Cluster
	index *index.Client
}

// Main parses the flags and runs the measurement.
func Main() {
	var options devcluster.Options
	harness.AddFlags(&options, devcluster.DefaultNodesPerSite, devcluster.DefaultDrivesPerNode)
	photoBytes := flag.Int64("photo-bytes", 4<<30, "bytes of the photo mix, whose extents are measured by the collector")
	smallBytes := flag.Int64("small-bytes", 200<<20, "bytes of objects at 1/200 of its sizes, which lengthen the index scans")
	harness.RunMain(&options, func(ctx context.Context) error {
		return harness.RunCluster(ctx, options, func(c *harness.Cluster) error {
			s := scenario{c, index.NewClient(index.ClientConfig{Transport: c.Transport, Source: c.Control})}
			defer s.index.Close()
			if err := s.timeMeasurements(ctx, *photoBytes); err != nil {
				return err
			}
			return s.measureScans(ctx, *smallBytes)
		})
	})
}

func (s scenario) writeObjects(ctx context.Context, gatewayCount int, sizeScale float64, byteCount int64) error {
	step := bench.Step{Concurrency: 1024, Duration: 5 * time.Minute}
	_, err := s.RunLoad(ctx, harness.Load{Nodes: s.Describe().Nodes[:gatewayCount], Workload: "put", SizeScale: sizeScale, Step: step, MaxBytes: byteCount})
	return err
}

func (s scenario) listExtents(ctx context.Context) (rows []*clusterpb.Extent, err error) {
	err = cluster.VisitExtents(ctx, s.Control, cluster.ExtentQuery{GroupIDs: s.Control.Map().ListGroupIDs()}, func(row *clusterpb.Extent) error {
		if !cluster.IsRecoveryExtent(row.Id) {
			rows = append(rows, row)
		}
		return nil
	})
	return rows, err
}

// timeMeasurements writes through one gateway, which fills its extents, and times the measurement of each full one.
func (s scenario) timeMeasurements(ctx context.Context, byteCount int64) error {
	if err := s.writeObjects(ctx, 1, 1, byteCount); err != nil {
		return err
	}
	if err := s.ChangeSettings(ctx, map[string]string{"extent_max_age": "2s", "epoch_interval": "1s", "writer_lease": "5s", "collection_interval": "50ms"}); err != nil {
		return err
	}
	rows, err := s.listExtents(ctx)
	if err != nil {
		return err
	}
	for _, row := range rows {
		if row.State != clusterpb.Extent_SEALED || row.BlockCount == 0 {
			continue
		}
		if row, err = s.waitForMeasurement(ctx, row.Id); err != nil {
			return err
		}
		startTime := time.Now()
		if _, err := cluster.ModifyExtent(ctx, s.Control, row, func(row *clusterpb.Extent) bool {
			row.MeasuredMs = 0
			return true
		}); err != nil {
			return err
		}
		if row, err = s.waitForMeasurement(ctx, row.Id); err != nil {
			return err
		}
		log.Printf("measured an extent of %d MB in %.2f s", row.RecordBytes/1e6, time.Since(startTime).Seconds())
	}
	return nil
}

func (s scenario) waitForMeasurement(ctx context.Context, extentID uint64) (*clusterpb.Extent, error) {
	for {
		if row, err := s.Control.GetExtent(ctx, extentID); err != nil || row.MeasuredMs != 0 {
			return row, err
		}
		timing.Sleep(ctx, pollInterval)
	}
}

// measureScans times the audit, the search for references to unrecoverable extents, and the read of as
// many extent rows as a page of the audit can need.
func (s scenario) measureScans(ctx context.Context, byteCount int64) error {
	const searchPageSize, auditPageSize = 16384, 1000
	defaultMaxAge := fmt.Sprint(cluster.DefaultSettings().ExtentMaxAgeMs, "ms")
	if err := s.ChangeSettings(ctx, map[string]string{"extent_max_age": defaultMaxAge, "collection_interval": "1h", "extent_max_bytes": "65536"}); err != nil {
		return err
	}
	writeErr := s.writeObjects(ctx, len(s.Config.Nodes), 0.005, byteCount)
	rows, err := s.listExtents(ctx)
	if err := errors.Join(writeErr, err); err != nil {
		return err
	}
	var extentIDs []uint64
	for _, row := range rows[:min(len(rows), auditPageSize)] {
		extentIDs = append(extentIDs, row.Id)
	}
	for range repeatCount {
		startTime := time.Now()
		report, err := audit.Run(ctx, s.index, s.Control, nil, nil)
		if err != nil || report.DanglingCount > 0 {
			return errors.Join(fmt.Errorf("the audit found %d dangling entries", report.DanglingCount), err)
		}
		auditDuration, searchTime := time.Since(startTime), time.Now()
		for cursor, isFirst := []byte(nil), true; isFirst || cursor != nil; isFirst = false {
			if _, cursor, err = s.index.ScanReferences(ctx, cursor, searchPageSize, extentIDs[0]); err != nil {
				return err
			}
		}
		searchDuration, readTime := time.Since(searchTime), time.Now()
		if _, err := s.Control.GetExtents(ctx, extentIDs); err != nil {
			return err
		}
		log.Printf("%d keys in %d extents: audit %.0f keys/s; search %.0f keys/s; %d extent rows in %v", report.KeyCount, len(rows),
			float64(report.KeyCount)/auditDuration.Seconds(), float64(report.KeyCount)/searchDuration.Seconds(), len(extentIDs), time.Since(readTime).Round(time.Millisecond))
	}
	return nil
}
