package replication

import (
	"context"
	"fmt"
	"sync"
	"time"

	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// outcomeRetention is the least time for which a store keeps the outcome of an entry.
const outcomeRetention = crossCheckTimeout

type entryKey struct{ groupID, index uint64 }

// entryOutcome is the digest of the results of all commands of an entry.
type entryOutcome struct {
	digest uint64
	// checked is nil until a check starts, and is closed once err is its result.
	checked chan struct{}
	err     error
}

// outcomeTable holds the digests of the results that the store's replicas have computed for recent entries.
type outcomeTable struct {
	mutex sync.Mutex
	// current has the entries since startTime, and previous those of the period before.
	current, previous map[entryKey]*entryOutcome
	startTime         time.Time
}

func (t *outcomeTable) add(key entryKey, digest uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if time.Since(t.startTime) > outcomeRetention {
		t.previous = t.current
		t.current = map[entryKey]*entryOutcome{}
		t.startTime = time.Now()
	}
	t.current[key] = &entryOutcome{digest: digest}
}

// find returns an error if the entry is too old, or was part of a snapshot.
func (t *outcomeTable) find(key entryKey) (*entryOutcome, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, outcomes := range []map[entryKey]*entryOutcome{t.current, t.previous} {
		if outcome, found := outcomes[key]; found {
			return outcome, nil
		}
	}
	return nil, fmt.Errorf("the store has no outcome of entry %d of group %d", key.index, key.groupID)
}

// claimCheck returns true for the first caller, which must close outcome.checked.
func (t *outcomeTable) claimCheck(outcome *entryOutcome) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if outcome.checked != nil {
		return false
	}
	outcome.checked = make(chan struct{})
	return true
}

// CheckOutcome returns nil if a peer has recorded the same outcome for the entry at entryIndex, which the local replica has applied.
// Every replica applies an entry to the same state, so any difference is a disagreement. All calls for an entry share one exchange,
// which ends with the context of the first.
func (c *CrossChecker) CheckOutcome(ctx context.Context, groupID, entryIndex uint64) error {
	outcome, err := c.host.outcomes.find(entryKey{groupID, entryIndex})
	if err != nil {
		return err
	}
	if c.host.outcomes.claimCheck(outcome) {
		defer close(outcome.checked)
		outcome.err = c.compareOutcome(ctx, groupID, entryIndex, outcome.digest)
		return outcome.err
	}
	select {
	case <-outcome.checked:
		return outcome.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (c *CrossChecker) compareOutcome(ctx context.Context, groupID, entryIndex, outcome uint64) error {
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
