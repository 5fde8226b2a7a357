package nodewitness

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	pb "github.com/tristore/tristore/internal/replication/replicationpb"
	"github.com/tristore/tristore/internal/rpc"
)

const (
	// maxCounterSetCount bounds the runs of which a node keeps a set. The run that was silent longest is evicted.
	maxCounterSetCount = 1024
	// driveTimeout after the start of a load, a drive that has not returned its record counts as failed.
	driveTimeout = 5 * time.Second
)

var counterMethod = rpc.NewMethod[pb.CounterRequest, pb.SyncCounterList](912, "witness.ExchangeCounters", rpc.IndexNodes|rpc.ControlNodes)

// DriveRecords keeps a small record for each store on the node's data drives. Its methods may block.
type DriveRecords interface {
	// CountDrives includes the drives that are not mounted or have failed.
	CountDrives() int
	// ReadRecords calls visit, concurrently, for each drive that it can read: with its intact record of storeID or nil, and
	// whether that file is a copy.
	ReadRecords(storeID uint64, visit func(record []byte, isCopy bool))
	// WriteRecord replaces the record of storeID on at least one working drive, if there is one.
	WriteRecord(storeID uint64, record []byte)
}

// CounterTable makes a node an asynchronous witness. It keeps the last counters that each run of a store has sent, so a
// restored store, which starts another run, overwrites no evidence. It is safe for concurrent use.
type CounterTable struct {
	drives DriveRecords

	mutex sync.Mutex
	// sets are indexed by run ID, and stored by store ID.
	sets        map[uint64]counterSetEntry
	stored      map[uint64]*storedCounters
	recordCount uint64
}

type counterSetEntry struct {
	*pb.SyncCounterSet
	// recordNumber orders the entries for eviction.
	recordNumber uint64
}

// storedCounters are those that the drives had of one store.
type storedCounters struct {
	counters []*pb.SyncCounter
	// driveCount is the most drives that one load has read.
	driveCount int
	// loaded is closed at the end of the load in progress, and otherwise nil.
	loaded       chan struct{}
	loadDeadline time.Time
	isWriting    bool
	// isCopy is set by the reading of a copied file. It counts until the store has published a counter.
	isCopy bool
	// publishedRunID is that of the last write, or 0. A load skips the records of that run, whose set is newer.
	publishedRunID uint64
}

// NewCounterTable returns a table without counters in memory. drives is nil on a node without drives.
func NewCounterTable(drives DriveRecords) *CounterTable {
	return &CounterTable{drives: drives, sets: map[uint64]counterSetEntry{}, stored: map[uint64]*storedCounters{}}
}

// Serve answers the requests of stores until transport is closed, and greets each node with the counters of its stores.
func (t *CounterTable) Serve(transport *rpc.Transport) {
	counterMethod.Handle(transport, t.handleRequest)
	transport.SetGreeting(t.buildGreeting)
}

func (t *CounterTable) buildGreeting(nodeID uint32) []byte {
	var counters []*pb.SyncCounter
	for _, list := range t.decodeSets() {
		if index := slices.Index(list.NodeIds, nodeID); index >= 0 && index < len(list.Counters) {
			counters = append(counters, list.Counters[index])
		}
	}
	encoded, _ := (&pb.SyncCounterList{Counters: compactCounters(counters)}).MarshalVT() // It fails for no value of these types.
	return encoded
}

// RecordCounters keeps set, which a response has carried. It does nothing if t or set is nil.
func (t *CounterTable) RecordCounters(set *pb.SyncCounterSet) {
	if t == nil || set == nil {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry, isFound := t.sets[set.RunId]
	if isFound && entry.Sequence >= set.Sequence {
		return
	}
	if !isFound && len(t.sets) >= maxCounterSetCount {
		oldest := slices.MinFunc(slices.Collect(maps.Values(t.sets)), func(a, b counterSetEntry) int { return cmp.Compare(a.recordNumber, b.recordNumber) })
		delete(t.sets, oldest.RunId)
	}
	t.recordCount++
	t.sets[set.RunId] = counterSetEntry{set, t.recordCount}
}

func (t *CounterTable) handleRequest(ctx context.Context, request *pb.CounterRequest) (*pb.SyncCounterList, error) {
	defer t.RecordCounters(request.Published) // A resumed process must first get the set that it replaces.
	if t.drives != nil {
		stored, err := t.loadStoredCounters(ctx, request.StoreId)
		if err != nil {
			return nil, err
		}
		for _, counter := range selectCounters(request.Published, request.StoreId) {
			t.writeCounter(stored, counter)
		}
	}
	return t.listCounters(request.StoreId), nil
}

// loadStoredCounters reads the drives before each answer and each write, until it has read them all: a drive can be mounted
// after the node has started. Only the request that starts a load waits for a hung drive.
func (t *CounterTable) loadStoredCounters(ctx context.Context, storeID uint64) (*storedCounters, error) {
	t.mutex.Lock()
	stored := t.stored[storeID]
	if stored == nil {
		stored = &storedCounters{}
		t.stored[storeID] = stored
	}
	startsLoad := stored.loaded == nil && stored.driveCount < t.drives.CountDrives()
	if startsLoad {
		stored.loaded, stored.loadDeadline = make(chan struct{}), time.Now().Add(driveTimeout)
	}
	loaded, deadline := stored.loaded, stored.loadDeadline
	t.mutex.Unlock()
	if startsLoad {
		t.readDrives(stored, storeID)
		close(loaded)
	} else if loaded != nil {
		select {
		case <-loaded:
		case <-time.After(time.Until(deadline)):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return stored, nil
}

func (t *CounterTable) readDrives(stored *storedCounters, storeID uint64) {
	driveCount := 0
	t.drives.ReadRecords(storeID, func(record []byte, isCopy bool) {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		driveCount++
		stored.driveCount = max(stored.driveCount, driveCount)
		counter := &pb.SyncCounter{}
		if record != nil && counter.UnmarshalVT(record) == nil && counter.RunId != stored.publishedRunID && !slices.ContainsFunc(stored.counters, counter.EqualVT) {
			stored.counters, stored.isCopy = append(stored.counters, counter), stored.isCopy || isCopy
		}
	})
	t.mutex.Lock()
	defer t.mutex.Unlock()
	stored.loaded = nil
}

// writeCounter does nothing while an earlier write of the store is in progress, so a hung drive holds one request.
func (t *CounterTable) writeCounter(stored *storedCounters, counter *pb.SyncCounter) {
	setWriting := func(isWriting bool) (wasWriting bool) {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		wasWriting, stored.isWriting, stored.publishedRunID = stored.isWriting, isWriting, counter.RunId
		return wasWriting
	}
	if record, err := counter.MarshalVT(); err == nil && !setWriting(true) {
		t.drives.WriteRecord(counter.StoreId, record)
		setWriting(false)
	}
}

func (t *CounterTable) listCounters(storeID uint64) *pb.SyncCounterList {
	var counters []*pb.SyncCounter
	response := &pb.SyncCounterList{}
	t.mutex.Lock()
	if stored := t.stored[storeID]; stored != nil {
		counters, response.IsCopy = slices.Clone(stored.counters), stored.isCopy && stored.publishedRunID == 0
		response.LacksDrive = stored.driveCount < t.drives.CountDrives()
		response.LacksAllDrives = response.LacksDrive && stored.driveCount == 0
	}
	t.mutex.Unlock()
	for _, list := range t.decodeSets() {
		counters = append(counters, slices.DeleteFunc(list.Counters, func(counter *pb.SyncCounter) bool { return counter.StoreId != storeID })...)
	}
	response.Counters = compactCounters(counters)
	return response
}

func (t *CounterTable) decodeSets() (lists []*pb.SyncCounterList) {
	t.mutex.Lock()
	entries := slices.Collect(maps.Values(t.sets))
	t.mutex.Unlock()
	for _, entry := range entries {
		if list := (&pb.SyncCounterList{}); list.UnmarshalVT(entry.Counters) == nil {
			lists = append(lists, list)
		}
	}
	return lists
}

// compactCounters keeps the highest counter of each run, and every count of a store's last run. The highest of those can
// be from a resumed process that has overtaken the original.
func compactCounters(counters []*pb.SyncCounter) []*pb.SyncCounter {
	lastRunNumbers := map[uint64]uint64{}
	for _, counter := range counters {
		lastRunNumbers[counter.StoreId] = max(lastRunNumbers[counter.StoreId], counter.RunNumber)
	}
	slices.SortFunc(counters, func(a, b *pb.SyncCounter) int {
		return cmp.Or(cmp.Compare(a.RunNumber, b.RunNumber), cmp.Compare(a.RunId, b.RunId), cmp.Compare(b.SyncCount, a.SyncCount), cmp.Compare(b.Incarnation, a.Incarnation))
	})
	return slices.CompactFunc(counters, func(a, b *pb.SyncCounter) bool {
		return a.RunId == b.RunId && (a.SyncCount == b.SyncCount || a.RunNumber < lastRunNumbers[a.StoreId])
	})
}

// selectCounters returns the counters of one store in set, which may be nil.
func selectCounters(set *pb.SyncCounterSet, storeID uint64) []*pb.SyncCounter {
	var list pb.SyncCounterList
	if list.UnmarshalVT(set.GetCounters()) != nil {
		return nil
	}
	return slices.DeleteFunc(list.Counters, func(counter *pb.SyncCounter) bool { return counter.StoreId != storeID })
}
