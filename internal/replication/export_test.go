package replication

import (
	"context"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tristore/tristore/internal/replication/logstore"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// DamageTermArchive makes the next read of the group's term archive fail.
func (h *Host) DamageTermArchive(groupID uint64) error {
	return h.store.Database().Set(logstore.MakeStateKey(groupID, logstore.SuffixTermArchive), []byte{0xff}, pebble.NoSync)
}

// ProveStore stands for evidence that proves the store, rightly or wrongly. Unlike an attestation, it confirms no replica.
func (h *Host) ProveStore() { h.witness.evidence.isProved.Store(true) }

// IsWaitingForWitnesses reports whether a sync has been waiting for witnesses for some seconds.
func (h *Host) IsWaitingForWitnesses() bool { return len(h.nodeWitnesses.ListBlockingNodes()) > 0 }

// IsReceivingSnapshot reports whether the store has accepted a snapshot that it has not installed yet.
func (h *Host) IsReceivingSnapshot() bool {
	isReceiving, _ := callOnLoop(h, func() (bool, error) { return len(h.receiver.snapshotSessions) > 0, nil })
	return isReceiving
}

// DelayDelegations calls wait before the store handles each request to send a snapshot, like a queue in the repair lane.
func (h *Host) DelayDelegations(wait func(ctx context.Context)) {
	h.methods.snapshotDelegation.Unregister(h.config.Transport)
	h.methods.snapshotDelegation.Handle(h.config.Transport, func(ctx context.Context, request *pb.SnapshotDelegation) (*pb.LogPosition, error) {
		wait(ctx)
		return h.snapshots.handleDelegation(ctx, request)
	})
}

// FailOver makes the replica abandon its leader as if that were unresponsive. If campaigns is set, it ignores its rank.
func (h *Host) FailOver(groupID uint64, campaigns bool) {
	h.inbox.postTask(func() {
		c := &h.replicaTable.byGroupID[groupID].campaigner
		c.forgetLeader()
		c.expediteCampaign()
		if c.postponeCampaign(); campaigns {
			c.campaign()
		}
	})
}
