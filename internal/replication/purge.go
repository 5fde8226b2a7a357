package replication

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tristore/tristore/internal/replication/logstore"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
	"github.com/tristore/tristore/internal/rpc"
	"github.com/tristore/tristore/internal/timing"
)

// truncationDelay lets the live followers receive the entries that a purge truncates, so that they need no snapshot.
const truncationDelay = time.Second

// Purge removes from the store's logs and files whatever was deleted or overwritten up to commitIndexes, which
// the leaders have reported, by group ID. It fails before it changes anything if a local replica has not
// applied those entries. That includes a removed or contradicted replica, which must keep its rows (I13).
// A follower that is down and lacks the truncated entries needs a snapshot when it returns.
func (h *Host) Purge(ctx context.Context, commitIndexes map[uint64]uint64) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(h.ctx, cancel)()
	if !timing.Sleep(ctx, truncationDelay) {
		return ctx.Err()
	}
	written, err := callOnLoop(h, func() (<-chan struct{}, error) { return h.logWriter.truncateLogs(commitIndexes) })
	if err != nil {
		return err
	}
	select {
	case <-written:
		if err := h.config.Observer.DrainRecords(ctx, h); err != nil {
			return err
		}
		return h.store.Use(func() error { return h.store.Purge(ctx) })
	case <-ctx.Done():
		return ctx.Err()
	}
}

// PurgeSecretsOnce is Purge, unless it has succeeded on this store before.
func (h *Host) PurgeSecretsOnce(ctx context.Context, commitIndexes map[uint64]uint64) (isPurged bool, err error) {
	key := []byte{logstore.PrefixStore, logstore.KindSecretPurge}
	if err := h.store.Use(func() error { return h.store.ReadMessage(key, &rpc.Empty{}) }); !errors.Is(err, pebble.ErrNotFound) {
		return false, err
	}
	if err := h.Purge(ctx, commitIndexes); err != nil {
		return false, err
	}
	return true, h.store.Use(func() error {
		batch := h.store.NewBatch(nil)
		batch.Set(key, nil)
		return h.store.Commit(batch, pebble.Sync)
	})
}

// truncateLogs returns a channel that is closed once the store has the truncations.
func (w *logWriter) truncateLogs(commitIndexes map[uint64]uint64) (<-chan struct{}, error) {
	h := w.host
	for _, r := range h.replicaTable.ordered {
		commitIndex, hasLeader := commitIndexes[r.groupID]
		switch reason := r.findUnreadyReason(); {
		case r.lifecycle == stateRetiring:
			return nil, fmt.Errorf("the removed replica of group %016x keeps its rows until a quorum of its successors holds them", r.groupID)
		case reason != pb.UnreadyReplicas_NONE:
			return nil, fmt.Errorf("the replica of group %016x is %s", r.groupID, reason)
		case !hasLeader:
			return nil, fmt.Errorf("no leader reported the commit index of group %016x", r.groupID)
		case r.applied.Index < commitIndex:
			return nil, fmt.Errorf("the replica of group %016x has applied entry %d, expected %d", r.groupID, r.applied.Index, commitIndex)
		case r.snapshots.runningSnapshotCount > 0:
			return nil, fmt.Errorf("the recipient of a snapshot of group %016x needs its log", r.groupID)
		}
	}
	for _, r := range h.replicaTable.ordered {
		if index := commitIndexes[r.groupID]; index > r.log.Truncated.Index {
			r.truncateLog(index)
		}
	}
	written := make(chan struct{})
	w.logWrites = append(w.logWrites, logWrite{written: written})
	return written, nil
}

// ReadErasureTimes returns what WriteErasureTimes has stored, or an empty message.
func (h *Host) ReadErasureTimes() (*pb.ErasureTimes, error) {
	times := &pb.ErasureTimes{}
	err := h.store.Use(func() error {
		return h.store.ReadMessage([]byte{logstore.PrefixStore, logstore.KindErasureTimes}, times)
	})
	if errors.Is(err, pebble.ErrNotFound) {
		return times, nil
	}
	return times, err
}

// WriteErasureTimes stores times durably.
func (h *Host) WriteErasureTimes(times *pb.ErasureTimes) error {
	return h.store.Use(func() error {
		batch := h.store.NewBatch(nil)
		batch.SetMessage([]byte{logstore.PrefixStore, logstore.KindErasureTimes}, times)
		return h.store.Commit(batch, pebble.Sync)
	})
}

// IsStoreNew reports whether this host has created its store.
func (h *Host) IsStoreNew() bool { return h.store.IsNew() }

// ListSetAsideStores returns the directories of the earlier stores that were moved aside.
func (h *Host) ListSetAsideStores() ([]string, error) { return h.store.ListSetAsideDatabases() }

// DeleteSetAsideStores deletes them. The caller has proved that none holds the only copy of a row (I13).
func (h *Host) DeleteSetAsideStores() error { return h.store.Use(h.store.DeleteSetAsideDatabases) }
