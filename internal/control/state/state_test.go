package state

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/rpc"
)

// testStore is a Machine on Pebble, without replication.
type testStore struct {
	*Machine
	t     testing.TB
	db    *pebble.DB
	batch *pebble.Batch
	nowMs int64
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

// newTestStore returns a cluster whose drive i is in site i mod 3. Every group is on the drives
// from 3 on, in order, and the 3 drives after those are spares.
func newTestStore(t testing.TB, fileSystem vfs.FS, directory string, groupCount, width int) *testStore {
	db, err := pebble.Open(directory, &pebble.Options{FS: fileSystem, CacheSize: 64 << 20, MemTableSize: 8 << 20, Logger: quietLogger{pebble.DefaultLogger}})
	s := &testStore{t: t, db: db, nowMs: 1e12}
	s.check(err)
	t.Cleanup(func() { s.check(errors.Join(s.batch.Close(), db.Close())) })
	initial := &clusterpb.MapUpdate{Header: &clusterpb.Header{ClusterId: 1, Epoch: 5, CollectableEpoch: 2, Settings: cluster.DefaultSettings()}}
	var driveIDs []uint64
	for id := uint32(3); id < uint32(width+6); id++ {
		initial.Nodes = append(initial.Nodes, &clusterpb.Node{Id: id, Site: id % 3})
		initial.Drives = append(initial.Drives, &clusterpb.Drive{Id: uint64(id), NodeId: id})
		driveIDs = append(driveIDs, uint64(id))
	}
	for id := range uint32(groupCount) {
		initial.Groups = append(initial.Groups, &clusterpb.Group{Id: id + 1, Generation: 1, DriveIds: driveIDs[:width]})
	}
	s.batch = db.NewIndexedBatch()
	s.check(WriteInitialRows(s, initial))
	s.reload()
	return s
}

func newSmallStore(t testing.TB) *testStore { return newTestStore(t, vfs.NewMem(), "", 3, 12) }

func (s *testStore) check(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *testStore) Get(key []byte) ([]byte, bool, error) {
	value, closer, err := s.batch.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false, nil
	}
	s.check(err)
	return bytes.Clone(value), true, closer.Close()
}

func (s *testStore) Scan(span replication.Span, visit func(key, value []byte) error) error {
	iterator, err := s.batch.NewIter(&pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End})
	s.check(err)
	for iterator.First(); iterator.Valid() && err == nil; iterator.Next() {
		err = visit(iterator.Key(), iterator.Value())
	}
	s.check(iterator.Close())
	return err
}

func (s *testStore) Set(key, value []byte) { _ = s.batch.Set(key, value, nil) }

func (s *testStore) Delete(key []byte) { _ = s.batch.Delete(key, nil) }

func (s *testStore) flush() {
	s.check(errors.Join(s.Commit(s), s.batch.Commit(pebble.NoSync), s.batch.Close()))
	s.batch = s.db.NewIndexedBatch()
}

func (s *testStore) reload() {
	var err error
	s.Machine, err = Load(s)
	s.check(err)
}

// execute applies a copy of command, without a flush.
func (s *testStore) execute(command *controlpb.Command) *controlpb.Result {
	command = command.CloneVT()
	command.FormatVersion, command.NowMs = FormatVersion, s.nowMs
	result, err := s.Execute(s, command)
	s.check(err)
	return result
}

func (s *testStore) expectCode(expected controlpb.Result_Code, command *controlpb.Command) *controlpb.Result {
	s.t.Helper()
	result := s.execute(command)
	if s.flush(); result.Code != expected {
		s.t.Fatalf("command %v: result is %v, expected code %s", command, result, expected)
	}
	return result
}

func (s *testStore) list(filter cluster.ExtentFilter, afterID uint64, limit int) []*clusterpb.Extent {
	lister := Lister{Reader: s, Map: s.Map(), NowMs: s.nowMs, IsWriterDead: func(writerID uint64) bool { return writerID%2 == 1 }}
	rows, err := lister.ListExtents(cluster.ExtentQuery{GroupIDs: s.Map().ListGroupIDs(), Filter: filter, AfterID: afterID, Limit: limit})
	s.check(err)
	return rows
}

// changeGroup returns the command that stores a modified copy of a group.
func (s *testStore) changeGroup(groupID uint32, modify func(*clusterpb.Group)) *controlpb.Command {
	group := s.workingMap.Groups[groupID].CloneVT()
	modify(group)
	return buildMapChange(&clusterpb.MapUpdate{Groups: []*clusterpb.Group{group}})
}

func enterFencing(group *clusterpb.Group) {
	group.State, group.Generation = clusterpb.Group_FENCING, group.Generation+1
}

// swapFirstSlot alternates the first slot between its initial drive and the spare of its site.
func swapFirstSlot(group *clusterpb.Group) {
	group.State, group.Move, group.DriveIds[0] = clusterpb.Group_ACTIVE, nil, uint64(len(group.DriveIds))+6-group.DriveIds[0]
}

func buildMapChange(change *clusterpb.MapUpdate) *controlpb.Command {
	return &controlpb.Command{Operation: &controlpb.Command_ChangeMap{ChangeMap: change}}
}

func buildAllocation(writerID uint64, groupIDs ...uint32) *controlpb.Command {
	return &controlpb.Command{Operation: &controlpb.Command_Allocate{Allocate: &controlpb.Allocation{WriterId: writerID, GroupIds: groupIDs}}}
}

func buildSeal(extentID uint64, geometry erasure.Geometry, blockCount uint32, missingSlots uint64) *controlpb.Command {
	return &controlpb.Command{Operation: &controlpb.Command_Seal{Seal: &clusterpb.Extent{
		Id: extentID, Geometry: uint32(geometry), BlockCount: blockCount, MissingSlotsLow: missingSlots,
	}}}
}

func buildUpdate(row *clusterpb.Extent, modify func(*clusterpb.Extent)) *controlpb.Command {
	row = row.CloneVT()
	modify(row)
	return &controlpb.Command{Operation: &controlpb.Command_Update{Update: row}}
}

func buildDeletion(extentID uint64) *controlpb.Command {
	return &controlpb.Command{Operation: &controlpb.Command_DeleteExtentId{DeleteExtentId: extentID}}
}

func TestSealIsRecordedOnceAndExtentIsNeverReopened(t *testing.T) {
	s, geometry := newSmallStore(t), erasure.DefaultGeometry(12)
	row := s.expectCode(controlpb.Result_OK, buildAllocation(2, 1)).Extents[0]
	s.expectCode(controlpb.Result_INVALID, buildUpdate(row, func(row *clusterpb.Extent) { row.State = clusterpb.Extent_QUARANTINED }))
	s.expectCode(controlpb.Result_INVALID, buildSeal(row.Id, erasure.DefaultGeometry(24), 10, 0))
	s.expectCode(controlpb.Result_OK, buildSeal(row.Id, geometry, 10, 0))
	if row = s.expectCode(controlpb.Result_OK, buildSeal(row.Id, geometry, 4, 1)).Extents[0]; row.BlockCount != 10 || !row.MissingSlots().IsEmpty() {
		t.Fatalf("the second seal produced %v", row)
	}
	s.expectCode(controlpb.Result_INVALID, buildDeletion(row.Id))
	s.expectCode(controlpb.Result_INVALID, buildUpdate(row, func(row *clusterpb.Extent) { row.BlockCount-- }))
	row = s.expectCode(controlpb.Result_OK, buildUpdate(row, func(row *clusterpb.Extent) { row.State = clusterpb.Extent_QUARANTINED })).Extents[0]
	s.expectCode(controlpb.Result_INVALID, buildUpdate(row, func(row *clusterpb.Extent) { row.State = clusterpb.Extent_OPEN }))
	row = s.expectCode(controlpb.Result_OK, buildUpdate(row, func(row *clusterpb.Extent) { row.State = clusterpb.Extent_SEALED })).Extents[0]
	s.expectCode(controlpb.Result_INVALID, buildDeletion(row.Id))
	row = s.expectCode(controlpb.Result_OK, buildUpdate(row, func(row *clusterpb.Extent) { row.State = clusterpb.Extent_QUARANTINED })).Extents[0]
	s.expectCode(controlpb.Result_OK, buildDeletion(row.Id))
	s.expectCode(controlpb.Result_EXTENT_NOT_FOUND, buildSeal(row.Id, geometry, 10, 0))
	s.reload()
	if next := s.expectCode(controlpb.Result_OK, buildAllocation(2, 1)).Extents[0]; next.Id <= row.Id {
		t.Errorf("extent ID %x follows %x", next.Id, row.Id)
	}
}

func TestSlotChangeNeedsAFenceAndInvalidatesEarlierWork(t *testing.T) {
	s, geometry := newSmallStore(t), erasure.DefaultGeometry(12)
	rows := s.expectCode(controlpb.Result_OK, buildAllocation(2, 1, 1)).Extents
	repaired := s.expectCode(controlpb.Result_OK, buildSeal(rows[0].Id, geometry, 10, 1)).Extents[0]

	s.expectCode(controlpb.Result_INVALID, s.changeGroup(1, swapFirstSlot))
	s.expectCode(controlpb.Result_INVALID, s.changeGroup(1, func(group *clusterpb.Group) { group.Generation++ }))
	stale := s.changeGroup(1, enterFencing)
	s.expectCode(controlpb.Result_OK, stale)
	s.expectCode(controlpb.Result_MAP_CONFLICT, stale)
	s.expectCode(controlpb.Result_NO_WRITABLE_GROUP, buildAllocation(2, 1))
	s.expectCode(controlpb.Result_INVALID, s.changeGroup(1, func(group *clusterpb.Group) { group.DriveIds[0] = group.DriveIds[3] }))
	s.expectCode(controlpb.Result_INVALID, s.changeGroup(1, func(group *clusterpb.Group) { group.DriveIds[0] = 16 }))
	s.expectCode(controlpb.Result_OK, s.changeGroup(1, swapFirstSlot))

	// The repair wrote to the old drive, and so did the writer.
	s.expectCode(controlpb.Result_REVISION_MISMATCH, buildUpdate(repaired, func(row *clusterpb.Extent) { row.SetMissingSlots(erasure.SlotSet{}) }))
	if row := s.expectCode(controlpb.Result_OK, buildSeal(rows[1].Id, geometry, 10, 4)).Extents[0]; row.MissingSlots() != erasure.SlotSetOf(0, 2) {
		t.Errorf("missing slots are %v, expected [0 2]", row.MissingSlots())
	}
}

func TestOnlyCopiesForTheCurrentMoveCount(t *testing.T) {
	s := newSmallStore(t)
	for index, row := range s.expectCode(controlpb.Result_OK, buildAllocation(2, 1, 1, 1)).Extents {
		row = s.expectCode(controlpb.Result_OK, buildSeal(row.Id, erasure.DefaultGeometry(12), 10, 0)).Extents[0]
		s.expectCode(controlpb.Result_OK, buildUpdate(row, func(row *clusterpb.Extent) { row.CopiedMoveId = uint64(index) }))
	}
	s.expectCode(controlpb.Result_OK, s.changeGroup(1, func(group *clusterpb.Group) {
		enterFencing(group)
		group.Move = &clusterpb.SlotMove{Id: 2, DestinationDriveId: 15}
	}))
	uncopied := s.list(cluster.UncopiedExtents, 0, 10)
	s.expectCode(controlpb.Result_OK, s.changeGroup(1, swapFirstSlot))
	if degraded := s.list(cluster.DegradedExtents, 0, 10); len(uncopied) != 2 || !slices.Equal(collectIDs(degraded), collectIDs(uncopied)) {
		t.Errorf("extents %v are degraded; %v were not copied", degraded, uncopied)
	}
}

func TestOldestResultExpires(t *testing.T) {
	s := newSmallStore(t)
	command := buildAllocation(2, 1)
	command.RequestId = []byte("first")
	first := s.expectCode(controlpb.Result_OK, command)
	s.reload()
	if repeated := s.expectCode(controlpb.Result_OK, command); !repeated.EqualVT(first) {
		t.Fatalf("the retry returned %v, expected %v", repeated, first)
	}
	s.counters.ResultCount = resultRetention
	command.RequestId = []byte("second")
	s.expectCode(controlpb.Result_OK, command)
	if _, found, _ := s.Get([]byte("rfirst")); found {
		t.Error("the first result is still stored")
	}
}

func TestBucketLimit(t *testing.T) {
	s, change := newSmallStore(t), &clusterpb.MapUpdate{}
	for index := range MaxBucketCount {
		change.Buckets = append(change.Buckets, &clusterpb.Bucket{Name: fmt.Sprint(index)})
	}
	s.check(s.storeMapChange(s, change))
	s.expectCode(controlpb.Result_TOO_MANY_BUCKETS, buildMapChange(&clusterpb.MapUpdate{Buckets: []*clusterpb.Bucket{{Name: "more"}}}))
}

func TestBucketLimitAdmitsTheAppliedConfigurationVersion(t *testing.T) {
	s := newSmallStore(t)
	bucketID := s.expectCode(controlpb.Result_OK, buildMapChange(&clusterpb.MapUpdate{Buckets: []*clusterpb.Bucket{{Name: "full"}}})).CreatedBucketId
	s.workingMap.Buckets[bucketID].CorsXml = make([]byte, maxBucketBytes)
	modifyBucket := func(modify func(*clusterpb.Bucket)) *controlpb.Command {
		bucket := s.workingMap.Buckets[bucketID].CloneVT()
		modify(bucket)
		return buildMapChange(&clusterpb.MapUpdate{Buckets: []*clusterpb.Bucket{bucket}})
	}
	recordApplication := func(bucket *clusterpb.Bucket) { bucket.AppliedConfigurationVersion = 1 << 40 }
	s.workingMap.Header.ClusterVersion = uint32(release.Release030) // Replicas of release 0.3.0 refuse it.
	s.expectCode(controlpb.Result_TOO_MANY_BUCKETS, modifyBucket(recordApplication))
	s.workingMap.Header.ClusterVersion = uint32(release.Release040)
	s.expectCode(controlpb.Result_TOO_MANY_BUCKETS, modifyBucket(func(bucket *clusterpb.Bucket) { bucket.ConfigurationVersion = 1 << 40 }))
	s.expectCode(controlpb.Result_OK, modifyBucket(recordApplication))
}

func TestBucketLimitAdmitsTheProtectionThatARecoveryAdopts(t *testing.T) {
	s := newSmallStore(t)
	bucketID := s.expectCode(controlpb.Result_OK, buildMapChange(&clusterpb.MapUpdate{Buckets: []*clusterpb.Bucket{{Name: "full"}}})).CreatedBucketId
	s.workingMap.Buckets[bucketID].CorsXml = make([]byte, maxBucketBytes)
	s.workingMap.Header.ClusterVersion = uint32(release.AdoptedProtection)
	adopted := s.workingMap.Buckets[bucketID].CloneVT()
	adopted.Versioning, adopted.ConfigurationVersion = clusterpb.Versioning_VERSIONING_ENABLED, 1<<40
	s.expectCode(controlpb.Result_TOO_MANY_BUCKETS, buildMapChange(&clusterpb.MapUpdate{Buckets: []*clusterpb.Bucket{adopted}}))
	BeginIncarnation(s.workingMap.Header, 1)
	larger := adopted.CloneVT()
	larger.CorsXml = append(larger.CorsXml, 0)
	s.expectCode(controlpb.Result_TOO_MANY_BUCKETS, buildMapChange(&clusterpb.MapUpdate{Buckets: []*clusterpb.Bucket{larger}}))
	s.expectCode(controlpb.Result_OK, buildMapChange(&clusterpb.MapUpdate{Buckets: []*clusterpb.Bucket{adopted}}))
}

// Every node loads the whole map from one message, so a larger map would keep all of them from starting.
func TestCORSDocumentsCannotMakeTheMapExceedOneMessage(t *testing.T) {
	s := newSmallStore(t)
	corsXML := make([]byte, 1<<20)
	changeBucket := func(bucket *clusterpb.Bucket) *controlpb.Command {
		return buildMapChange(&clusterpb.MapUpdate{Buckets: []*clusterpb.Bucket{bucket}})
	}
	var refused *clusterpb.Bucket
	for index := range rpc.MaxMessageSize/len(corsXML) + 1 {
		bucketID := s.expectCode(controlpb.Result_OK, changeBucket(&clusterpb.Bucket{Name: fmt.Sprint(index)})).CreatedBucketId
		bucket := s.workingMap.Buckets[bucketID].CloneVT()
		bucket.CorsXml = corsXML
		if s.execute(changeBucket(bucket)).Code == controlpb.Result_TOO_MANY_BUCKETS {
			refused = bucket
		}
	}
	if size := s.workingMap.BuildUpdate(0).SizeVT(); size > rpc.MaxMessageSize*3/4 {
		t.Fatalf("the map has %d bytes, expected at most %d", size, rpc.MaxMessageSize*3/4)
	}
	deleted := s.workingMap.Buckets[1].CloneVT()
	deleted.State, deleted.CorsXml = clusterpb.Bucket_DELETED, nil
	s.expectCode(controlpb.Result_OK, changeBucket(deleted))
	s.expectCode(controlpb.Result_OK, changeBucket(refused))
}

func TestDroppedTombstonesDoNotReturnAfterARestart(t *testing.T) {
	s := newSmallStore(t)
	s.check(s.storeMapChange(s, &clusterpb.MapUpdate{
		Buckets:    []*clusterpb.Bucket{{Name: "live"}, {Name: "deleted", State: clusterpb.Bucket_DELETED}},
		AccessKeys: []*clusterpb.AccessKey{{Id: "live"}, {Id: "revoked", Revoked: true}},
	}))
	setFloor := func(floor uint64) *controlpb.Command {
		header := s.workingMap.Header.CloneVT()
		header.TombstoneFloor = floor
		return buildMapChange(&clusterpb.MapUpdate{Header: header})
	}
	s.expectCode(controlpb.Result_INVALID, setFloor(s.workingMap.Version+1))
	s.expectCode(controlpb.Result_OK, setFloor(s.workingMap.Version))
	s.expectCode(controlpb.Result_INVALID, setFloor(0))
	for _, key := range [][]byte{buildMapEntityKey('b', binary.BigEndian.AppendUint64(nil, 2)), buildMapEntityKey('k', []byte("revoked"))} {
		if _, found, _ := s.Get(key); found {
			t.Errorf("row %q still exists", key)
		}
	}
	if s.reload(); len(s.Map().Buckets) != 1 || s.Map().FindBucket("live") == nil || len(s.Map().AccessKeys) != 1 || s.Map().AccessKeys["live"] == nil {
		t.Errorf("the map has buckets %v and keys %v, expected the live ones", s.Map().Buckets, s.Map().AccessKeys)
	}
	if actual := s.expectCode(controlpb.Result_OK, buildMapChange(&clusterpb.MapUpdate{Buckets: []*clusterpb.Bucket{{Name: "deleted"}}})).CreatedBucketId; actual != 3 {
		t.Errorf("the next bucket has ID %d, expected 3", actual)
	}
}

func collectIDs(rows []*clusterpb.Extent) (ids []uint64) {
	for _, row := range rows {
		ids = append(ids, row.Id)
	}
	return ids
}

func drawCommand(s *testStore, random *rand.Rand) *controlpb.Command {
	groupID, rows := 1+random.Uint32N(3), s.list(cluster.AllExtents, 0, 1000)
	choice := random.IntN(20)
	if choice < 3 || len(rows) == 0 {
		return buildAllocation(random.Uint64(), groupID)
	}
	row := rows[random.IntN(len(rows))]
	switch {
	case choice == 3 && s.Map().Groups[groupID].State == clusterpb.Group_ACTIVE:
		return s.changeGroup(groupID, enterFencing)
	case choice <= 5:
		return s.changeGroup(groupID, swapFirstSlot)
	case choice == 6:
		header := s.Map().Header.CloneVT()
		header.Epoch, header.CollectableEpoch = header.Epoch+1, header.CollectableEpoch+1
		return buildMapChange(&clusterpb.MapUpdate{Header: header})
	case choice == 7:
		return buildDeletion(row.Id)
	case choice < 12:
		geometries := erasure.GroupGeometries(12)
		return buildSeal(row.Id, geometries[random.IntN(2)], random.Uint32N(4), random.Uint64N(2)<<random.IntN(12))
	case choice < 15:
		return &controlpb.Command{Operation: &controlpb.Command_Hints{Hints: &controlpb.Hints{
			Garbage: []*clusterpb.ExtentBytes{{ExtentId: row.Id, Bytes: random.Uint64N(300)}},
			Damage:  []*controlpb.Damage{{ExtentId: row.Id, SlotsLow: random.Uint64N(2) << random.IntN(12)}},
		}}}
	}
	return buildUpdate(row, []func(*clusterpb.Extent){
		func(row *clusterpb.Extent) { row.SetMissingSlots(erasure.SlotSet{}) },
		func(row *clusterpb.Extent) { row.ScrubbedMs = s.nowMs },
		func(row *clusterpb.Extent) { row.MeasuredMs, row.RecordBytes = s.nowMs, 1000 },
		func(row *clusterpb.Extent) { row.MeasuredMs, row.RecordBytes, row.Unrecoverable = s.nowMs, 500, true },
		func(row *clusterpb.Extent) { row.State = clusterpb.Extent_QUARANTINED },
	}[choice-15])
}

// matchesFilter states the documented meaning of the filters directly.
func matchesFilter(s *testStore, filter cluster.ExtentFilter, row *clusterpb.Extent) bool {
	m, isSealed := s.Map(), row.State == clusterpb.Extent_SEALED
	isCollectable, settings := row.Epoch <= m.Header.CollectableEpoch, m.Settings()
	_, isTwoSite := erasure.Geometry(row.Geometry).ExcludedSite()
	switch filter {
	case cluster.AbandonedExtents:
		return row.State == clusterpb.Extent_OPEN && (row.WriterId%2 == 1 || isCollectable || !row.HasProvisionalSeal && !row.MissingSlots().IsEmpty() ||
			row.GroupGeneration < m.Groups[cluster.ExtentGroupID(row.Id)].Generation)
	case cluster.DegradedExtents:
		return (isSealed || row.State == clusterpb.Extent_QUARANTINED) && !row.MissingSlots().IsEmpty()
	case cluster.UnscrubbedExtents:
		return isSealed && row.BlockCount > 0 && s.nowMs-max(row.SealedMs, row.ScrubbedMs) >= settings.ScrubPeriodMs/8*7
	}
	needsCompaction := row.RecordBytes > 0 && 100*row.GarbageBytes >= uint64(settings.CompactionGarbagePercent)*row.RecordBytes
	isUnassessed := row.RepackReason == clusterpb.RepackReason_UNASSESSED && row.RecordBytes > 0 && !row.Unrecoverable
	return isCollectable && (isSealed && (isTwoSite || needsCompaction || isUnassessed || s.nowMs-row.MeasuredMs >= settings.AuditPeriodMs) ||
		row.State == clusterpb.Extent_QUARANTINED && s.nowMs-row.QuarantinedMs >= settings.QuarantinePeriodMs)
}

func dumpRows(s *testStore) map[string]string {
	rows := map[string]string{}
	s.check(s.Scan(AllRows(), func(key, value []byte) error {
		rows[string(key)] = string(value)
		return nil
	}))
	return rows
}

// The second replica flushes and restarts at other times, and must reach the same bytes.
func TestIndexesSummariesAndReplicasAgreeWithTheRows(t *testing.T) {
	s, replica, random := newSmallStore(t), newSmallStore(t), rand.New(rand.NewPCG(7, 7))
	selectedCounts := map[cluster.ExtentFilter]int{}
	for step := range 800 {
		s.nowMs += random.Int64N(8 * 3600 * 1000)
		command := drawCommand(s, random)
		command.RequestId, replica.nowMs = binary.BigEndian.AppendUint32(nil, uint32(step)), s.nowMs
		s.execute(command)
		s.flush()
		if replica.execute(command); random.IntN(20) == 0 {
			replica.flush()
			replica.reload()
		}
		if step%20 != 0 {
			continue
		}
		rows := s.list(cluster.AllExtents, 0, 1000)
		for filter := cluster.AbandonedExtents; filter <= cluster.UnscrubbedExtents; filter++ {
			expected := collectIDs(slices.DeleteFunc(slices.Clone(rows), func(row *clusterpb.Extent) bool { return !matchesFilter(s, filter, row) }))
			var actual []uint64
			for page := s.list(filter, 0, 7); len(page) > 0; page = s.list(filter, actual[len(actual)-1], 7) {
				actual = append(actual, collectIDs(page)...)
			}
			if selectedCounts[filter] += len(expected); !slices.Equal(actual, expected) {
				t.Fatalf("step %d, filter %d: listed %x, expected %x", step, filter, actual, expected)
			}
		}
		recomputed := newMachine()
		for _, row := range rows {
			recomputed.addToSummary(row, 1)
		}
		_, summaries := s.Snapshot()
		for groupID, summary := range summaries {
			if expected := recomputed.dirtySummaries[groupID].GetClasses(); !slices.EqualFunc(summary.Classes, expected, (*clusterpb.ExtentClass).EqualVT) {
				t.Fatalf("step %d, group %d: classes are %v, expected %v", step, groupID, summary.Classes, expected)
			}
		}
	}
	if replica.flush(); !maps.Equal(dumpRows(s), dumpRows(replica)) {
		t.Error("the replicas have different rows")
	}
	if slices.Min(slices.Collect(maps.Values(selectedCounts))) == 0 {
		t.Errorf("a filter never selected a row: %v", selectedCounts)
	}
}

func TestBucketIsRestoredAlthoughItsNameIsTaken(t *testing.T) {
	const lostID = 1 << 60
	s := newSmallStore(t)
	for _, suffix := range []string{"", "-2"} {
		s.expectCode(controlpb.Result_OK, buildMapChange(&clusterpb.MapUpdate{Buckets: []*clusterpb.Bucket{{Name: fmt.Sprint("recovered-", lostID, suffix)}}}))
	}
	s.expectCode(controlpb.Result_OK, &controlpb.Command{Operation: &controlpb.Command_RestoreBucketId{RestoreBucketId: lostID}})
	if bucket := s.workingMap.Buckets[lostID]; bucket.Name != fmt.Sprint("recovered-", lostID, "-3") || !cluster.HasRestoredName(bucket) {
		t.Errorf("the restored bucket is named %q, expected the first free suffix", bucket.Name)
	}
}
