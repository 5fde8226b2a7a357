package repack

import (
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/buffer"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/drive/drivetest"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/extent/extenttest"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/extent/packer"
	"github.com/tristore/tristore/internal/extent/reader"
	"github.com/tristore/tristore/internal/extent/writer"
	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/index/indextest"
	"github.com/tristore/tristore/internal/maintenance"
)

type systemClock struct{}

func (systemClock) Now() time.Time { return time.Now() }

func (systemClock) IsTimeKnown() bool { return true }

func TestSlowRewriteContinuesInAFurtherOutput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const recordCount = 8
		drives := drivetest.NewCluster(t, 1, 12, 1)
		dependencies := extent.Dependencies{Source: drives.Source, Table: extenttest.NewTable(drives.Source), Drives: drives.Client}
		extentWriter := writer.New(writer.Config{Dependencies: dependencies})
		var plan Plan
		for index := range recordCount {
			owner, data := format.Owner{BucketID: 1, Key: fmt.Sprint("photo", index)}, buffer.Get(format.MaxRecordSize)
			locator, err := extentWriter.NewUpload().Append(format.Record{Owner: owner, Data: data, Checksums: format.ComputeChecksums(data.Bytes)}).Wait(t.Context())
			extenttest.RequireNoError(t, err)
			plan.AddRecord(format.RecordEntry{Owner: owner, Locator: locator})
		}
		extenttest.RequireNoError(t, extentWriter.Close(t.Context()))
		inputID := plan.records[0].sources[0].ExtentId

		runner := maintenance.NewRunner(maintenance.Dependencies{Source: drives.Source, Table: dependencies.Table, Clock: systemClock{}, Logger: slog.New(slog.DiscardHandler)})
		defer runner.Close()
		inputs := reader.New(reader.Config{Dependencies: dependencies, Background: true})
		defer inputs.Close()
		var rewriter *Rewriter
		stripeCount := 0
		rewriter = NewRewriter(runner, inputs, packer.New(dependencies, 2000), ComputeLimits(0), func(point fault.Point) {
			if point == PointAfterStripe {
				if stripeCount++; stripeCount == 1 {
					time.Sleep(maxCopyDuration)
				}
			} else if point == PointBeforeRelocate && rewriter.Index == nil { // An idle index would cost seconds of real time.
				rewriter.Index, _ = indextest.New(t, indextest.Options{}).NewClient(nil)
			}
		})
		readErr, err := rewriter.Execute(t.Context(), &plan, &controlpb.RewriteLease{Reason: clusterpb.RepackReason_COMPACT})
		extenttest.RequireNoError(t, readErr)
		extenttest.RequireNoError(t, err)

		outputIDs := map[string]uint64{}
		err = cluster.VisitExtents(t.Context(), dependencies.Table, cluster.ExtentQuery{GroupIDs: drives.Source.Map().ListGroupIDs()}, func(row *clusterpb.Extent) error {
			if row.WriterId != 2000 {
				return nil
			}
			return inputs.ScanExtent(t.Context(), row, func(entry format.RecordEntry) error {
				if outputIDs[entry.Key] != 0 {
					t.Errorf("key %q was copied twice", entry.Key)
				}
				outputIDs[entry.Key] = row.Id
				return nil
			})
		})
		extenttest.RequireNoError(t, err)
		if len(outputIDs) != recordCount || outputIDs["photo0"] == outputIDs["photo7"] {
			t.Errorf("the records of extent %d are in %v, expected all %d in several outputs", inputID, outputIDs, recordCount)
		}
	})
}
