package nodewitness

import (
	"context"
	"math/rand/v2"
	"sync"

	pb "github.com/tristore/tristore/internal/replication/replicationpb"
	"github.com/tristore/tristore/internal/rpc"
)

// maxRegisterCount bounds the registers that stores have not deleted. The loss of one is as safe as a restart.
const maxRegisterCount = 4096

var (
	registerMethod   = rpc.NewMethod[pb.RegisterRequest, pb.RegisterState](910, "witness.Register", rpc.IndexNodes|rpc.ControlNodes)
	resumptionMethod = rpc.NewMethod[pb.Resumption, pb.Resumption](911, "witness.Resumption", rpc.IndexNodes|rpc.ControlNodes)
)

// ResumptionStore keeps a number for each store on the drives of a storage node. Its calls are serial, and may block.
type ResumptionStore interface {
	// ReadResumption returns the last number that was written for storeID, or 0.
	ReadResumption(storeID uint64) (runNumber uint64, err error)
	// WriteResumption returns once runNumber is durable.
	WriteResumption(storeID, runNumber uint64) error
}

// Serve makes the node a witness until transport is closed. resumptions is nil on a node without drives.
func Serve(transport *rpc.Transport, resumptions ResumptionStore) {
	table := &registerTable{entries: map[uint64]registerEntry{}}
	registerMethod.HandleInline(transport, func(request *pb.RegisterRequest, call rpc.ServerCall[*pb.RegisterState]) {
		call.Payload.Release()
		call.Reply(table.handleRequest(request))
	})
	if resumptions != nil {
		service := &resumptionService{store: resumptions, semaphore: make(chan struct{}, 1)}
		resumptionMethod.Handle(transport, service.handleRequest)
	}
}

type registerEntry struct {
	counter *pb.SyncCounter
	// lastRequestNumber orders the entries for eviction.
	lastRequestNumber uint64
}

type registerTable struct {
	mutex        sync.Mutex
	entries      map[uint64]registerEntry
	requestCount uint64
}

func (t *registerTable) handleRequest(request *pb.RegisterRequest) *pb.RegisterState {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	registerID := request.RegisterId
	entry, isFound := t.entries[registerID]
	switch {
	case request.Creates:
		t.evictIfFull()
		registerID, entry = max(rand.Uint64(), 1), registerEntry{}
	case !isFound || request.Deletes:
		delete(t.entries, registerID)
		return &pb.RegisterState{}
	case replacesCounter(request, entry.counter):
		entry.counter = request.Counter
	}
	t.requestCount++
	t.entries[registerID] = registerEntry{counter: entry.counter, lastRequestNumber: t.requestCount}
	return &pb.RegisterState{RegisterId: registerID, Counter: entry.counter}
}

// replacesCounter lets a run overwrite only a counter that it has compared with its own disk. stored may be nil.
func replacesCounter(request *pb.RegisterRequest, stored *pb.SyncCounter) bool {
	if request.Counter.GetRunId() == stored.GetRunId() {
		return request.Counter.GetSyncCount() > stored.GetSyncCount()
	}
	return request.Counter != nil && request.ReplacedRunId == stored.GetRunId()
}

func (t *registerTable) evictIfFull() {
	if len(t.entries) < maxRegisterCount {
		return
	}
	oldestID, oldestRequestNumber := uint64(0), t.requestCount+1
	for registerID, entry := range t.entries {
		if entry.lastRequestNumber < oldestRequestNumber {
			oldestID, oldestRequestNumber = registerID, entry.lastRequestNumber
		}
	}
	delete(t.entries, oldestID)
}

type resumptionService struct {
	store ResumptionStore
	// semaphore is no mutex, so that the requests behind a hung drive end with their contexts.
	semaphore chan struct{}
}

// handleRequest only reads if request.RunNumber is 0. Otherwise it writes even a number that it has read, because the
// write that left it may have failed on other drives.
func (s *resumptionService) handleRequest(ctx context.Context, request *pb.Resumption) (*pb.Resumption, error) {
	select {
	case s.semaphore <- struct{}{}:
		defer func() { <-s.semaphore }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	runNumber, err := s.store.ReadResumption(request.StoreId)
	if err == nil && request.RunNumber != 0 {
		runNumber = max(runNumber, request.RunNumber)
		err = s.store.WriteResumption(request.StoreId, runNumber)
	}
	return &pb.Resumption{StoreId: request.StoreId, RunNumber: runNumber}, err
}
