package gc

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/buffer"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive/drivetest"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/extent/extenttest"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/extent/reader"
	"github.com/tristore/tristore/internal/extent/writer"
	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/indextest"
	"github.com/tristore/tristore/internal/maintenance"
	"github.com/tristore/tristore/internal/maintenance/repack"
)

const testRecordSize = 1000

// fixture is a collector whose rounds the test starts, with an index and one sealed extent of two records,
// to which no row refers yet.
type fixture struct {
	*collector
	t        *testing.T
	drives   *drivetest.Cluster
	row      *clusterpb.Extent // As it was sealed.
	locators []*clusterpb.Locator
	// actions run once, when the collector reaches their points. It must reach them all.
	actions   map[fault.Point]func()
	surveyLog maintenance.LogSurveyor
}

func surveyCurrentLog(context.Context) (time.Duration, bool) { return 0, true }

func makeRecordKey(recordIndex int) index.Key {
	return index.Key{BucketID: 1, Name: fmt.Sprint("photo", recordIndex)}
}

func runWithExtent(t *testing.T, test func(f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, drives: drivetest.NewCluster(t, 1, 12, 1), actions: map[fault.Point]func(){}, surveyLog: surveyCurrentLog}
		dependencies := extent.Dependencies{Source: f.drives.Source, Table: extenttest.NewTable(f.drives.Source), Drives: f.drives.Client}
		indexClient, _ := indextest.New(t, indextest.Options{}).NewClient(nil)
		runner := maintenance.NewRunner(maintenance.Dependencies{
			Source: dependencies.Source, Table: timestampingTable{dependencies.Table}, Index: indexClient, Clock: knownClock{}, Logger: slog.New(slog.DiscardHandler),
		})
		t.Cleanup(runner.Close)
		config := Config{Drives: f.drives.Client, Reader: reader.New(reader.Config{Dependencies: dependencies}), Rewriter: &repack.Rewriter{}, Hook: f.runAction}
		config.LogProgress = maintenance.NewLogProgress(func(ctx context.Context) (time.Duration, bool) { return f.surveyLog(ctx) })
		t.Cleanup(config.Reader.Close)
		f.collector = &collector{Runner: runner, config: config, metrics: newMetrics(runner)}
		f.writeExtent(writer.New(writer.Config{Dependencies: dependencies}))
		test(f)
		for point := range f.actions {
			t.Errorf("the collector did not reach %s", point)
		}
	})
}

func (f *fixture) writeExtent(extentWriter *writer.Writer) {
	for recordIndex := range 2 {
		key, data := makeRecordKey(recordIndex), buffer.Get(testRecordSize)
		record := format.Record{Owner: format.Owner{BucketID: key.BucketID, Key: key.Name}, Data: data, Checksums: format.ComputeChecksums(data.Bytes)}
		locator, err := extentWriter.NewUpload().Append(record).Wait(f.t.Context())
		f.requireNoError(err)
		f.locators = append(f.locators, locator)
	}
	f.requireNoError(extentWriter.Close(f.t.Context()))
	f.row = f.requireState(clusterpb.Extent_SEALED)
	header := f.Source.Map().Header.CloneVT()
	header.CollectableEpoch = f.row.Epoch
	f.drives.Source.Update(&clusterpb.MapUpdate{Header: header})
}

type knownClock struct{}

func (knownClock) Now() time.Time    { return time.Now() }
func (knownClock) IsTimeKnown() bool { return true }

// timestampingTable sets the start of a quarantine, as control does.
type timestampingTable struct{ cluster.ExtentTable }

func (t timestampingTable) UpdateExtent(ctx context.Context, row *clusterpb.Extent) (*clusterpb.Extent, error) {
	if row.State == clusterpb.Extent_QUARANTINED && row.QuarantinedMs == 0 {
		row.QuarantinedMs = time.Now().UnixMilli()
	}
	return t.ExtentTable.UpdateExtent(ctx, row)
}

func (f *fixture) runAction(point fault.Point) {
	if action := f.actions[point]; action != nil {
		delete(f.actions, point)
		action()
	}
}

func (f *fixture) requireNoError(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) commitRecord(recordIndex int, epoch uint64) error {
	object := &indexpb.Object{Size: testRecordSize, Locators: f.locators[recordIndex : recordIndex+1]}
	_, err := f.Index.Put(f.t.Context(), makeRecordKey(recordIndex), epoch, object, index.Conditions{})
	return err
}

func (f *fixture) collectAfter(delay time.Duration) error {
	time.Sleep(delay)
	return f.collectExtent(f.t.Context(), f.row.Id)
}

// startQuarantine returns the quarantine period.
func (f *fixture) startQuarantine() time.Duration {
	f.t.Helper()
	const period = 2 * cluster.MaxRecoveryPointAge
	f.drives.Source.UpdateSettings(func(settings *clusterpb.Settings) { settings.QuarantinePeriodMs = period.Milliseconds() })
	f.requireNoError(f.collectAfter(0))
	f.requireState(clusterpb.Extent_QUARANTINED)
	return period
}

// requireState also requires that the extent has all its shard files.
func (f *fixture) requireState(expected clusterpb.Extent_State) *clusterpb.Extent {
	f.t.Helper()
	row, err := f.Table.GetExtent(f.t.Context(), f.locators[0].ExtentId)
	f.requireNoError(err)
	if fileCount := f.countShardFiles(); row.State != expected || fileCount != len(f.drives.Nodes) {
		f.t.Fatalf("the extent is %v with %d shard files, expected %v with %d", row.State, fileCount, expected, len(f.drives.Nodes))
	}
	return row
}

func (f *fixture) countShardFiles() (fileCount int) {
	for _, shard := range extent.LocateShards(f.Source.Map(), f.locators[0].ExtentId) {
		files, err := f.drives.Client.ListShardFiles(f.t.Context(), shard.Address, cluster.ExtentGroupID(shard.ExtentID))
		f.requireNoError(err)
		fileCount += len(files)
	}
	return fileCount
}

func TestUnreferencedExtentIsDeletedAfterItsQuarantineRowFirst(t *testing.T) {
	runWithExtent(t, func(f *fixture) {
		f.requireNoError(f.collectAfter(f.startQuarantine() - time.Second))
		f.requireState(clusterpb.Extent_QUARANTINED)
		fileCountWithoutRow := 0
		f.actions[PointAfterDelete] = func() { fileCountWithoutRow = f.countShardFiles() }
		f.requireNoError(f.collectAfter(time.Second))
		_, err := f.Table.GetExtent(f.t.Context(), f.row.Id)
		if fileCount := f.countShardFiles(); !errors.Is(err, cluster.ErrExtentNotFound) || fileCountWithoutRow != len(f.drives.Nodes) || fileCount != 0 {
			f.t.Errorf("GetExtent returned %v; %d files outlived the row, expected all; %d remain, expected 0", err, fileCountWithoutRow, fileCount)
		}
	})
}

func TestMeasurementKeepsReferencedRecordsAndFencesTheOthers(t *testing.T) {
	runWithExtent(t, func(f *fixture) {
		f.requireNoError(f.commitRecord(0, f.row.Epoch))
		f.requireNoError(f.collectAfter(0))
		if row := f.requireState(clusterpb.Extent_SEALED); row.RecordBytes != 2*testRecordSize || row.GarbageBytes != testRecordSize {
			f.t.Errorf("%d of %d bytes are garbage, expected one of two records", row.GarbageBytes, row.RecordBytes)
		}
		if err := f.commitRecord(1, f.row.Epoch); !errors.Is(err, index.ErrBelowEpochFloor) {
			f.t.Errorf("the commit of a record that was counted as garbage returned %v, expected %v", err, index.ErrBelowEpochFloor)
		}
	})
}

func TestReferenceThatAppearsBeforeTheSecondReadIsKept(t *testing.T) {
	runWithExtent(t, func(f *fixture) {
		f.actions[PointAfterFloor] = func() { f.requireNoError(f.commitRecord(1, f.row.Epoch+1)) }
		f.requireNoError(f.collectAfter(0))
		f.requireState(clusterpb.Extent_SEALED)
	})
}

func TestRenewalDuringTheMeasurementPreventsTheQuarantine(t *testing.T) {
	runWithExtent(t, func(f *fixture) {
		f.actions[PointBeforeQuarantine] = func() {
			renewed := f.row.CloneVT()
			renewed.Epoch++
			_, err := f.Table.UpdateExtent(f.t.Context(), renewed)
			f.requireNoError(err)
		}
		f.requireNoError(f.collectAfter(0))
		f.requireState(clusterpb.Extent_SEALED)
	})
}

func TestReferenceAtTheEndOfTheQuarantineRestoresTheExtent(t *testing.T) {
	runWithExtent(t, func(f *fixture) {
		period := f.startQuarantine()
		f.requireNoError(f.commitRecord(1, f.row.Epoch+1))
		f.requireNoError(f.collectAfter(period))
		f.requireState(clusterpb.Extent_SEALED)
	})
}

func TestFailedScanProvesNothing(t *testing.T) {
	for _, state := range []clusterpb.Extent_State{clusterpb.Extent_SEALED, clusterpb.Extent_QUARANTINED} {
		runWithExtent(t, func(f *fixture) {
			var delay time.Duration
			if state == clusterpb.Extent_QUARANTINED {
				delay = f.startQuarantine()
			}
			f.Index.Close()
			if f.collectAfter(delay) == nil {
				f.t.Errorf("the collection of a %v extent succeeded without the index", state)
			}
			f.requireState(state)
		})
	}
}

// Health reports an assessed, undecodable extent as lost data, and a recovery can end its quarantine before any search.
func TestQuarantinedExtentWithAbsentDrivesIsNotAssessedAsLost(t *testing.T) {
	runWithExtent(t, func(f *fixture) {
		period := f.startQuarantine()
		_, err := cluster.ModifyExtent(f.t.Context(), f.Table, f.requireState(clusterpb.Extent_QUARANTINED), func(row *clusterpb.Extent) bool {
			row.RepackReason = clusterpb.RepackReason_COMPACT
			row.SetMissingSlots(erasure.AllSlots(len(f.drives.Nodes)))
			return true
		})
		f.requireNoError(err)
		for _, node := range f.drives.Nodes {
			node.Stop()
		}
		f.requireNoError(f.collectAfter(period))
		row, err := f.Table.GetExtent(f.t.Context(), f.row.Id)
		if err != nil || !row.Unrecoverable || row.RepackReason != clusterpb.RepackReason_UNASSESSED {
			f.t.Errorf("the row is {%v} with error %v, expected an undecodable extent that awaits its assessment", row, err)
		}
	})
}
