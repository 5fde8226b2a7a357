package extent_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tristore/tristore/internal/buffer"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/drive/drivetest"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/extent/extenttest"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/extent/reader"
	"github.com/tristore/tristore/internal/extent/writer"
	"github.com/tristore/tristore/internal/flow"
	"github.com/tristore/tristore/internal/rpc"
)

const siteRoundTrip = 20 * time.Millisecond

// fixture is a three-site storage cluster with a client node in site 0.
type fixture struct {
	*drivetest.Cluster
	t            *testing.T
	table        *extenttest.Table
	dependencies extent.Dependencies
	random       *rand.ChaCha8
	registry     *prometheus.Registry
	recordCount  int
	// recordMutex guards the generation of records.
	recordMutex sync.Mutex
}

// storedRecord is an acknowledged record and its expected bytes.
type storedRecord struct {
	format.RecordEntry
	data []byte
}

// runWithCluster runs test in virtual time on groupCount groups of width slots.
func runWithCluster(t *testing.T, width, groupCount int, test func(t *testing.T, f *fixture)) {
	synctest.Test(t, func(t *testing.T) { test(t, newFixture(t, 1, width, groupCount)) })
}

func newFixture(t *testing.T, seed uint64, width, groupCount int) *fixture {
	f := &fixture{Cluster: drivetest.NewCluster(t, seed, width, groupCount), t: t, random: rand.NewChaCha8([32]byte{byte(seed)})}
	f.registry = prometheus.NewRegistry()
	f.table = extenttest.NewTable(f.Source)
	f.dependencies = extent.Dependencies{Source: f.Source, Table: f.table, Drives: f.Client, Registerer: f.registry}
	f.setLatency(nil)
	return f
}

// setLatency gives the sites their round trip, and adds one-way delays to the traffic sent to nodes.
func (f *fixture) setLatency(extraDelays map[uint32]time.Duration) {
	f.Network.SetLatency(func(from, to uint32) time.Duration {
		if from%cluster.SiteCount == to%cluster.SiteCount {
			return 100*time.Microsecond + extraDelays[to]
		}
		return siteRoundTrip/2 + extraDelays[to]
	}, 0)
}

// addClientNode returns the dependencies of a further node without drives.
func (f *fixture) addClientNode(nodeID uint32) extent.Dependencies {
	dependencies := f.dependencies
	dependencies.Drives = drive.NewClient(f.Network.NewTransport(f.t, nodeID))
	return dependencies
}

func (f *fixture) startWriter(config writer.Config) *writer.Writer {
	if config.Source == nil {
		config.Dependencies = f.dependencies
	}
	writer := writer.New(config)
	f.t.Cleanup(func() { crashWriter(writer) })
	time.Sleep(200 * time.Millisecond) // The spare extents are allocated and their connections are open.
	return writer
}

// crashWriter stops writer without sealing its extents.
func crashWriter(writer *writer.Writer) {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	_ = writer.Close(ctx) // It reports the cancellation.
}

func (f *fixture) startReader(config reader.Config) *reader.Reader {
	if config.Source == nil {
		config.Dependencies = f.dependencies
	}
	reader := reader.New(config)
	f.t.Cleanup(reader.Close)
	return reader
}

func (f *fixture) setDriveSpeed(speed drivefs.Speed) {
	for _, node := range f.Nodes {
		node.Throttled.SetSpeed(speed)
	}
}

func (f *fixture) makeRecord(size int) format.Record {
	f.recordMutex.Lock()
	defer f.recordMutex.Unlock()
	data := buffer.Get(size)
	_, _ = f.random.Read(data.Bytes)
	f.recordCount++
	return format.Record{Owner: format.Owner{BucketID: 7, Key: fmt.Sprintf("2027/01/08/%d.jpg", f.recordCount), VersionID: uint64(f.recordCount)}, Data: data, Checksums: format.ComputeChecksums(data.Bytes)}
}

// startWrite appends a record and returns the function that waits for its acknowledgment.
func (f *fixture) startWrite(upload *writer.Upload, size int) func() (storedRecord, error) {
	record := f.makeRecord(size)
	defer record.Data.Release()
	expected, pending := bytes.Clone(record.Data.Bytes), upload.Append(record)
	return func() (storedRecord, error) {
		locator, err := pending.Wait(f.t.Context())
		return storedRecord{format.RecordEntry{Owner: record.Owner, Locator: locator}, expected}, err
	}
}

// writeRecords appends records of the given sizes at once, and requires their acknowledgment.
func (f *fixture) writeRecords(writer *writer.Writer, sizes ...int) []storedRecord {
	f.t.Helper()
	var waits []func() (storedRecord, error)
	for _, size := range sizes {
		upload := writer.NewUpload()
		defer upload.Release()
		waits = append(waits, f.startWrite(upload, size))
	}
	var records []storedRecord
	for _, wait := range waits {
		record, err := wait()
		extenttest.RequireNoError(f.t, err)
		records = append(records, record)
	}
	return records
}

// writeRecordWithin requires that one record is acknowledged within limit of virtual time.
func (f *fixture) writeRecordWithin(writer *writer.Writer, size int, limit time.Duration) storedRecord {
	f.t.Helper()
	start := time.Now()
	record := f.writeRecords(writer, size)[0]
	if elapsed := time.Since(start); elapsed > limit {
		f.t.Fatalf("write took %v, expected at most %v", elapsed, limit)
	}
	return record
}

// writeSealedRecords stores records in fully written, sealed extents.
func (f *fixture) writeSealedRecords(sizes ...int) []storedRecord {
	f.t.Helper()
	writer := f.startWriter(writerConfig{})
	records := f.writeRecords(writer, sizes...)
	extenttest.RequireNoError(f.t, writer.Close(f.t.Context()))
	return records
}

func (f *fixture) requireReadable(reader *reader.Reader, records ...storedRecord) {
	f.t.Helper()
	for _, record := range records {
		data, err := reader.Read(flow.WithTransferSize(f.t.Context(), int64(len(record.data))), record.Locator, 0, len(record.data))
		extenttest.RequireNoError(f.t, err)
		if !bytes.Equal(data.Bytes, record.data) {
			f.t.Fatalf("record %s at %v has other bytes than were written", record.Key, record.Locator)
		}
		data.Release()
	}
}

// getCounter returns the sum of a counter over its labels.
func (f *fixture) getCounter(name string) (sum float64) {
	f.t.Helper()
	families, err := f.registry.Gather()
	extenttest.RequireNoError(f.t, err)
	for _, family := range families {
		if family.GetName() == name {
			for _, metric := range family.Metric {
				sum += metric.Counter.GetValue()
			}
			return sum
		}
	}
	f.t.Fatalf("counter %s is not registered", name)
	return 0
}

func (f *fixture) getRow(extentID uint64) *clusterpb.Extent {
	f.t.Helper()
	row, err := f.table.GetExtent(f.t.Context(), extentID)
	extenttest.RequireNoError(f.t, err)
	return row
}

func (f *fixture) setMissingSlots(extentID uint64, slots ...int) {
	row := f.getRow(extentID)
	row.SetMissingSlots(erasure.SlotSetOf(slots...))
	_, err := f.table.UpdateExtent(f.t.Context(), row)
	extenttest.RequireNoError(f.t, err)
}

func (f *fixture) listRows() []*clusterpb.Extent {
	f.t.Helper()
	query := cluster.ExtentQuery{Limit: 1 << 20}
	for id := range f.Source.Map().Groups {
		query.GroupIDs = append(query.GroupIDs, id)
	}
	rows, err := f.table.ListExtents(f.t.Context(), query)
	extenttest.RequireNoError(f.t, err)
	return rows
}

// listSiteNodes returns the IDs of the storage nodes of a site.
func (f *fixture) listSiteNodes(site int) []uint32 {
	var nodeIDs []uint32
	for index := site; index < len(f.Nodes); index += cluster.SiteCount {
		nodeIDs = append(nodeIDs, f.Nodes[index].ID)
	}
	return nodeIDs
}

func (f *fixture) locateShard(extentID uint64, slot int) drive.Shard {
	return drive.LocateShard(f.Source.Map(), extentID, slot)
}

// findValidSlots returns the slots in which the whole stripe of locator verifies.
func (f *fixture) findValidSlots(client *drive.Client, locator *clusterpb.Locator) erasure.SlotSet {
	var valid erasure.SlotSet
	for slot := range erasure.Geometry(locator.Geometry).Slots().All() {
		states, err := client.Verify(f.t.Context(), drive.ClassClient, f.locateShard(locator.ExtentId, slot), locator.StripeBlock, locator.UnitBlockCount)
		if err == nil && states.AllValid() {
			valid = valid.With(slot)
		}
	}
	return valid
}

func (f *fixture) flipBit(extentID uint64, slot int, block uint32) {
	f.t.Helper()
	extenttest.RequireNoError(f.t, f.FindNode(extentID, slot).Memory.FlipBit(drive.ShardFilePath(extentID, slot), int64(block)*drive.BlockSize+1000))
}

// forgeBlock changes a byte of a block and gives it a valid trailer, as memory corruption would.
func (f *fixture) forgeBlock(extentID uint64, slot int, block uint32, index int) {
	f.t.Helper()
	shard := f.locateShard(extentID, slot)
	data, err := f.Client.Read(f.t.Context(), drive.ClassClient, shard, block, 1)
	extenttest.RequireNoError(f.t, err)
	data.Bytes[index] ^= 1
	drive.WriteTrailers(data.Bytes, extentID, slot, block)
	extenttest.RequireNoError(f.t, f.Client.WriteRepair(f.t.Context(), drive.ClassRepair, shard, block, rpc.Payload{Buffer: data, Bytes: data.Bytes}))
}

func (f *fixture) updateDrive(driveID uint64, modify func(*clusterpb.Drive)) {
	entity := f.Source.Map().Drives[driveID].CloneVT()
	modify(entity)
	f.Source.Update(&clusterpb.MapUpdate{Drives: []*clusterpb.Drive{entity}})
}

func (f *fixture) updateHeader(modify func(*clusterpb.Header)) {
	header := f.Source.Map().Header.CloneVT()
	modify(header)
	f.Source.Update(&clusterpb.MapUpdate{Header: header})
}

// replaceSlot fences a group, stops the node in slot, and puts an empty drive there.
func (f *fixture) replaceSlot(groupID uint32, slot int) {
	f.t.Helper()
	clusterMap := f.Source.Map()
	group := clusterMap.Groups[groupID]
	f.FindNode(cluster.ExtentID(groupID, 0), slot).Stop()
	for _, driveID := range group.DriveIds {
		_ = f.Client.FenceGroup(f.t.Context(), drive.LocateDrive(clusterMap, driveID), groupID, group.Generation+1) // Stopped nodes fail.
	}
	f.table.ReplaceSlot(groupID, slot, f.AddNode(f.t).Address().DriveID)
}

func (f *fixture) scanExtent(reader *reader.Reader, extentID uint64) ([]format.RecordEntry, error) {
	var entries []format.RecordEntry
	err := reader.ScanExtent(f.t.Context(), f.getRow(extentID), func(entry format.RecordEntry) error {
		entries = append(entries, entry)
		return nil
	})
	return entries, err
}

func containsEntry(entries []format.RecordEntry, expected format.RecordEntry) bool {
	return slices.ContainsFunc(entries, func(entry format.RecordEntry) bool {
		return entry.Owner == expected.Owner && entry.Locator.EqualVT(expected.Locator)
	})
}

// The tests have variables that hide these packages.
type (
	writerConfig = writer.Config
	readerConfig = reader.Config
)

// The limits that the tests expect of the subpackages.
const (
	minBulkRecordSize        = writer.MinBulkRecordSize
	chunksPerWrite           = 4
	absenceConfirmationDelay = 2 * time.Second
	maxSealWait              = 7 * time.Second
	headerReadAheadBlocks    = 2
	preferredGroupCount      = 2
	maxWastedHedges          = 16
	minBulkSharingUploads    = 5
	maxDriveStragglerBytes   = 8 << 20
	smallWindowBytes         = 16 << 20
	minStripeInterval        = 28 * time.Millisecond
	maxStripeInterval        = 45 * time.Millisecond
)
