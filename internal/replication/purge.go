package replication

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tristore/tristore/internal/replication/logstore"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
	"github.com/tristore/tristore/internal/timing"
)

// truncationDelay lets the live followers receive the entries that a purge truncates, so that they need no snapshot.
const truncationDelay = time.Second

// Purger removes deleted rows from the files of a host's store, and records how far that has come.
type Purger struct{ host *Host }

// Purger returns the purger of the host's store.
func (h *Host) Purger() Purger { return Purger{h} }

// Purge removes from the store's logs and files whatever was deleted or overwritten up to commitIndexes, which
// the leaders have reported, by group ID. It fails before it changes anything if a local replica has not
// applied those entries. That includes a removed or contradicted replica, which must keep its rows (I13).
// A follower that is down and lacks the truncated entries needs a snapshot when it returns.
func (p Purger) Purge(ctx context.Context, commitIndexes map[uint64]uint64) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(p.host.ctx, cancel)()
	if !timing.Sleep(ctx, truncationDelay) {
		return ctx.Err()
	}
	written, err := callOnLoop(p.host, func() (<-chan struct{}, error) { return p.truncateLogs(commitIndexes) })
	if err != nil {
		return err
	}
	select {
	case <-written:
		if err := p.host.config.Observer.DrainRecords(ctx, p.host); err != nil {
			return err
		}
		return p.host.store.Use(func() error { return p.host.store.Purge(ctx) })
	case <-ctx.Done():
		return ctx.Err()
	}
}

// truncateLogs returns a channel that is closed once the store has the truncations.
func (p Purger) truncateLogs(commitIndexes map[uint64]uint64) (<-chan struct{}, error) {
	for _, r := range p.host.replicaTable.ordered {
		commitIndex, hasLeader := commitIndexes[r.groupID]
		switch reason := r.findUnreadyReason(); {
		case r.retirement != nil:
			return nil, fmt.Errorf("the removed replica of group %016x keeps its rows until a quorum of its successors holds them", r.groupID)
		case reason != pb.UnreadyReplicas_NONE:
			return nil, fmt.Errorf("the replica of group %016x is %s", r.groupID, reason)
		case !hasLeader:
			return nil, fmt.Errorf("no leader reported the commit index of group %016x", r.groupID)
		case r.applied.Index < commitIndex:
			return nil, fmt.Errorf("the replica of group %016x has applied entry %d, expected %d", r.groupID, r.applied.Index, commitIndex)
		case r.runningSnapshotCount > 0:
			return nil, fmt.Errorf("the recipient of a snapshot of group %016x needs its log", r.groupID)
		}
	}
	for _, r := range p.host.replicaTable.ordered {
		if index := commitIndexes[r.groupID]; index > r.log.Truncated.Index {
			r.truncateLog(index)
		}
	}
	written := make(chan struct{})
	p.host.logWriter.logWrites = append(p.host.logWriter.logWrites, logWrite{written: written})
	return written, nil
}

// ReadErasureTimes returns what WriteErasureTimes has stored, or an empty message.
func (p Purger) ReadErasureTimes() (*pb.ErasureTimes, error) {
	times := &pb.ErasureTimes{}
	err := p.host.store.Use(func() error {
		return p.host.store.ReadMessage([]byte{logstore.PrefixStore, logstore.KindErasureTimes}, times)
	})
	if errors.Is(err, logstore.ErrNotFound) {
		return times, nil
	}
	return times, err
}

// WriteErasureTimes stores times durably.
func (p Purger) WriteErasureTimes(times *pb.ErasureTimes) error {
	return p.host.store.Use(func() error {
		batch := p.host.store.NewBatch(nil)
		batch.SetMessage([]byte{logstore.PrefixStore, logstore.KindErasureTimes}, times)
		return p.host.store.Commit(batch, logstore.Sync)
	})
}

// ListSetAsideStores returns the directories of the earlier stores that were moved aside.
func (p Purger) ListSetAsideStores() ([]string, error) { return p.host.store.ListSetAsideDatabases() }

// DeleteSetAsideStores deletes them. The caller has proved that none holds the only copy of a row (I13).
func (p Purger) DeleteSetAsideStores() error {
	return p.host.store.Use(p.host.store.DeleteSetAsideDatabases)
}
