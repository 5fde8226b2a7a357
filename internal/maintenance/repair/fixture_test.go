package repair

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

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
	"github.com/tristore/tristore/internal/extent/packer"
	"github.com/tristore/tristore/internal/extent/reader"
	"github.com/tristore/tristore/internal/extent/seal"
	"github.com/tristore/tristore/internal/extent/writer"
	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/rpc"
)

// fixture is a storage cluster whose nodes run repair, with an in-memory extent table.
type fixture struct {
	*testing.T
	*drivetest.Cluster
	table    *extenttest.Table
	services map[uint32]*Service
	hook     atomic.Pointer[fault.Hook]
	random   *rand.ChaCha8
}

// virtualClock is the time of the test's bubble.
type virtualClock struct{}

func (virtualClock) Now() time.Time { return time.Now() }

func (virtualClock) IsTimeKnown() bool { return true }

// storedExtent is an extent and its shard files as the writer wrote them.
type storedExtent struct {
	*clusterpb.Extent
	stripes []*clusterpb.Locator
	shards  [][]byte
}

func runWithCluster(t *testing.T, width, groupCount int, test func(f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{T: t, Cluster: drivetest.NewCluster(t, 1, width, groupCount), services: map[uint32]*Service{}, random: rand.NewChaCha8([32]byte{})}
		f.table = extenttest.NewTable(f.Source)
		f.Source.UpdateSettings(func(settings *clusterpb.Settings) { settings.QuarantinePeriodMs = sweepInterval.Milliseconds() })
		for _, node := range f.Nodes {
			f.startRepair(node)
		}
		test(f)
	})
}

func (f *fixture) startRepair(node *drivetest.Node) {
	dependencies := extent.Dependencies{Source: f.Source, Table: f.table, Drives: drive.NewClient(node.Transport)}
	reader := reader.New(reader.Config{Dependencies: dependencies, Background: true})
	f.Cleanup(reader.Close)
	f.services[node.ID] = Start(Config{
		Transport: node.Transport, Source: f.Source, Table: f.table, Sealer: seal.New(dependencies), Reader: reader,
		Clock: virtualClock{},
		Hook: func(point fault.Point) {
			if hook := f.hook.Load(); hook != nil {
				hook.Reach(point)
			}
		},
	})
	f.Cleanup(f.services[node.ID].Close)
}

// pauseAt blocks the first caller that reaches point. It returns when that has happened.
func (f *fixture) pauseAt(point fault.Point) (resume func()) {
	reached, resumed := make(chan struct{}), make(chan struct{})
	var isTaken atomic.Bool
	hook := fault.Hook(func(actual fault.Point) {
		if actual == point && !isTaken.Swap(true) {
			close(reached)
			select {
			case <-resumed:
			case <-f.Context().Done():
			}
		}
	})
	f.hook.Store(&hook)
	select {
	case <-reached:
	case <-time.After(10 * time.Minute):
		f.Fatalf("%s was not reached", point)
	}
	return func() { close(resumed) }
}

func (f *fixture) requireNoError(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

// writeExtent writes one stripe for each size into a new extent of a group. Unless isSealed is set, the
// writer then crashes.
func (f *fixture) writeExtent(groupID uint32, isSealed bool, sizes ...int) *storedExtent {
	f.Helper()
	records := f.makeRecords(sizes)
	stored, dependencies := &storedExtent{}, extent.Dependencies{Source: f.Source, Table: singleGroupTable{f.table, groupID}, Drives: f.Client}
	if group := f.Source.Map().Groups[groupID]; cluster.IsWideGroup(group) {
		stored.stripes = f.packRecords(packer.New(dependencies, uint64(groupID)), len(group.DriveIds), records)
	} else {
		stored.stripes = f.writeRecords(writer.New(writer.Config{WriterID: uint64(groupID), Dependencies: dependencies}), isSealed, records)
	}
	last := stored.stripes[len(sizes)-1]
	if slices.ContainsFunc(stored.stripes, func(locator *clusterpb.Locator) bool { return locator.ExtentId != last.ExtentId }) {
		f.Fatalf("the writer put records of sizes %v into different extents", sizes)
	}
	stored.Extent = &clusterpb.Extent{Id: last.ExtentId, Geometry: last.Geometry, BlockCount: last.StripeBlock + last.UnitBlockCount}
	stored.shards = make([][]byte, erasure.Geometry(last.Geometry).Width())
	for slot := range erasure.Geometry(last.Geometry).Slots().All() {
		stored.shards[slot] = f.readShard(f.FindNode(stored.Id, slot), stored, slot)
	}
	return stored
}

func (f *fixture) makeRecords(sizes []int) (records []format.Record) {
	for index, size := range sizes {
		data := buffer.Get(size)
		_, _ = f.random.Read(data.Bytes)
		records = append(records, format.Record{Owner: format.Owner{BucketID: 1, Key: fmt.Sprint(index)}, Data: data, Checksums: format.ComputeChecksums(data.Bytes)})
	}
	return records
}

func (f *fixture) writeRecords(writer *writer.Writer, isSealed bool, records []format.Record) (locators []*clusterpb.Locator) {
	upload := writer.NewUpload()
	for _, record := range records {
		locator, err := upload.Append(record).Wait(f.Context())
		f.requireNoError(err)
		locators = append(locators, locator)
	}
	upload.Release()
	time.Sleep(100 * time.Millisecond)
	ctx, cancel := context.WithCancel(f.Context())
	defer cancel()
	if !isSealed {
		cancel()
	}
	if err := writer.Close(ctx); isSealed {
		f.requireNoError(err)
	}
	return locators
}

func (f *fixture) packRecords(outputs *packer.Packer, width int, records []format.Record) (locators []*clusterpb.Locator) {
	output, err := outputs.Open(f.Context(), cluster.AllocationRequest{RepackWidth: width})
	f.requireNoError(err)
	defer output.Close(f.Context())
	for index := range records {
		f.requireNoError(output.AppendStripe(f.Context(), records[index:index+1]))
	}
	f.requireNoError(output.Seal(f.Context()))
	f.requireNoError(output.Verify(f.Context(), func(entry format.RecordEntry, _ []byte) error {
		locators = append(locators, entry.Locator)
		return nil
	}))
	return locators
}

// singleGroupTable makes a writer use one group.
type singleGroupTable struct {
	*extenttest.Table
	groupID uint32
}

func (t singleGroupTable) AllocateExtents(ctx context.Context, request cluster.AllocationRequest) ([]*clusterpb.Extent, error) {
	request.PreferredGroups, request.AvoidedGroups = []uint32{t.groupID}, nil
	return t.Table.AllocateExtents(ctx, request)
}

// readShard returns the synced contents of a shard file, or nil.
func (f *fixture) readShard(node *drivetest.Node, stored *storedExtent, slot int) []byte {
	file, err := node.Memory.CrashClone().Open(drive.ShardFilePath(stored.Id, slot), drivefs.ModeRead)
	if err != nil {
		return nil
	}
	blocks := make([]byte, stored.BlockCount*drive.BlockSize)
	count, err := file.ReadAt(blocks, 0)
	f.requireNoError(err)
	return blocks[:count]
}

func (f *fixture) getRow(stored *storedExtent) *clusterpb.Extent {
	f.Helper()
	row, err := f.table.GetExtent(f.Context(), stored.Id)
	f.requireNoError(err)
	return row
}

func (f *fixture) waitUntil(description string, condition func() bool) {
	f.Helper()
	for deadline := time.Now().Add(5 * time.Minute); !condition(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			f.Fatalf("timeout while waiting until %s", description)
		}
	}
}

// requireRestored waits until only stillMissing is marked, and compares the other shards with the writer's.
func (f *fixture) requireRestored(stored *storedExtent, stillMissing erasure.SlotSet) {
	f.Helper()
	slots := erasure.Geometry(stored.Geometry).Slots()
	f.waitUntil("the extent is restored", func() bool {
		row := f.getRow(stored)
		return row.State == clusterpb.Extent_SEALED && row.MissingSlots().Intersect(slots) == stillMissing
	})
	for slot := range slots.Subtract(stillMissing).All() {
		if !bytes.Equal(f.readShard(f.FindNode(stored.Id, slot), stored, slot), stored.shards[slot]) {
			f.Fatalf("slot %d differs from what the writer wrote", slot)
		}
	}
}

// addNode starts a node with an empty drive in the site of slot.
func (f *fixture) addNode(slot int) *drivetest.Node {
	for {
		if node := f.AddNode(f); int(f.Source.Map().Nodes[node.ID].Site) == erasure.SlotSite(slot) {
			f.startRepair(node)
			return node
		}
	}
}

func (f *fixture) replaceSlots(groupID uint32, slots ...int) {
	for _, slot := range slots {
		f.table.ReplaceSlot(groupID, slot, f.addNode(slot).Address().DriveID)
	}
}

func (f *fixture) modifyGroup(groupID uint32, modify func(*clusterpb.Group)) *clusterpb.Group {
	group := f.Source.Map().Groups[groupID].CloneVT()
	modify(group)
	f.Source.Update(&clusterpb.MapUpdate{Groups: []*clusterpb.Group{group}})
	return group
}

// cutOffSite isolates the nodes of a site and marks them down.
func (f *fixture) cutOffSite(site uint32) {
	update := &clusterpb.MapUpdate{}
	for _, node := range f.Source.Map().Nodes {
		if node.Site == site {
			f.Network.Isolate(node.Id)
			update.Nodes = append(update.Nodes, &clusterpb.Node{Id: node.Id, Site: site, Down: true})
		}
	}
	f.Source.Update(update)
}

func (f *fixture) corruptBlock(stored *storedExtent, slot int, block uint32) {
	f.Helper()
	f.requireNoError(f.FindNode(stored.Id, slot).Memory.FlipBit(drive.ShardFilePath(stored.Id, slot), int64(block)*drive.BlockSize+500))
}

// falsifyBlock changes a block and gives it a valid trailer.
func (f *fixture) falsifyBlock(stored *storedExtent, slot int, block uint32) {
	f.Helper()
	changed := bytes.Clone(stored.shards[slot][block*drive.BlockSize:][:drive.BlockSize])
	changed[500]++
	drive.WriteTrailers(changed, stored.Id, slot, block)
	f.requireNoError(f.Client.WriteRepair(f.Context(), drive.ClassRepair, drive.LocateShard(f.Source.Map(), stored.Id, slot), block, rpc.Payload{Bytes: changed}))
}

// sumBytes returns the bytes that all nodes have written, and have received from other sites.
func (f *fixture) sumBytes() (written, interSite int) {
	readCounter := func(counter prometheus.Counter) int {
		var metric dto.Metric
		f.requireNoError(counter.Write(&metric))
		return int(metric.GetCounter().GetValue())
	}
	for _, service := range f.services {
		written += readCounter(service.metrics.writtenBytes)
		interSite += readCounter(service.metrics.interSiteBytes)
	}
	return written, interSite
}
