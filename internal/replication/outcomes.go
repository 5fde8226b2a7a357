package replication

import (
	"context"
	"fmt"
	"sync"
	"time"

	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// outcomeRetention is the least time for which a store keeps the outcomes of an entry.
const outcomeRetention = crossCheckTimeout

type entryKey struct{ groupID, index uint64 }

// outcomeTable holds the digests of the results that the store's replicas have computed for recent entries.
type outcomeTable struct {
	mutex sync.Mutex
	// current has the entries since startTime, and previous those of the period before.
	current, previous map[entryKey][]uint64
	startTime         time.Time
}

func (t *outcomeTable) add(key entryKey, digests []uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if time.Since(t.startTime) > outcomeRetention {
		t.previous = t.current
		t.current = map[entryKey][]uint64{}
		t.startTime = time.Now()
	}
	t.current[key] = digests
}

// find returns an error if the entry is too old, or was part of a snapshot.
func (t *outcomeTable) find(key entryKey) ([]uint64, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, outcomes := range []map[entryKey][]uint64{t.current, t.previous} {
		if digests, found := outcomes[key]; found {
			return digests, nil
		}
	}
	return nil, fmt.Errorf("the store has no outcomes of entry %d of group %d", key.index, key.groupID)
}

// CheckOutcome returns nil if a peer has recorded outcome for the entry at entryIndex, which the local replica has applied.
// Every replica applies a command to the same state, so any difference is a disagreement.
func (c *CrossChecker) CheckOutcome(ctx context.Context, groupID, entryIndex, outcome uint64) error {
	view, applied, err := c.host.readWithPosition(groupID, entryIndex)
	if err != nil {
		return err
	}
	descriptor := view.Descriptor()
	view.Close()
	request := &pb.CrossCheckRequest{GroupId: groupID, Applied: applied, EntryIndex: entryIndex, Outcome: outcome}
	return c.repeatUntilConfirmed(groupID, func(excludedIDs []uint32) (uint32, bool, error) {
		response, nodeID, err := c.askPeers(ctx, descriptor, request, excludedIDs)
		return nodeID, response.GetHasOutcome(), err
	})
}
