package integrity

import (
	"fmt"
	"slices"

	"github.com/tristore/tristore/internal/replication/logstore"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// maskedRollbackCount is the number of rolled-back voters that the restart protocol tolerates undetected.
const maskedRollbackCount = 1

// ConflictDetector compares what leaders reveal of their logs with the log of one replica.
//
// A replica never discards a committed entry. Every later leader has such an entry, unless stores that
// were restored without a witness have elected it. Raft does not check that: it ignores appends below
// its commit index, and installs any later snapshot. The replica therefore compares whatever a leader
// reveals of its log with its own. If they differ it is contradicted: it is frozen, also after a restart,
// and keeps its rows and log until an operator has chosen one of the two histories.
//
// The last entries of a log may be committed without the replica's knowledge, and would be overwritten
// like any uncommitted suffix. So a replica protects its whole log when it learns that several voters
// have served after a rollback, until a leader has shown that it has the last entry.
type ConflictDetector struct {
	// The entries up to protectedIndex are kept as if they were known to be committed.
	protectedIndex uint64
	// isCommitTermUnknown is set while only a snapshot or a descriptor, and no leader, has reported the commit index.
	isCommitTermUnknown bool
}

// HasProtectedLog reports whether entries after commitIndex are protected.
func (d *ConflictDetector) HasProtectedLog(commitIndex uint64) bool {
	return d.protectedIndex > commitIndex
}

// RecordRollbacks takes the number of members that have served after a rollback.
func (d *ConflictDetector) RecordRollbacks(rolledBackCount int, local LocalState) {
	if rolledBackCount > maskedRollbackCount && !d.HasProtectedLog(local.CommitIndex) {
		d.protectedIndex = local.Log.LastIndex()
	}
}

// RecordCommitWithoutLeader notes that a snapshot or a descriptor has raised the commit index.
func (d *ConflictDetector) RecordCommitWithoutLeader() { d.isCommitTermUnknown = true }

// findConflict returns an error unless a log with the entry at position can hold all the committed
// entries of local. A proposalID of 0 is unknown.
func (d *ConflictDetector) findConflict(nodeID uint32, position pb.Position, proposalID uint64, local LocalState) error {
	if position.Term == 0 {
		return nil
	}
	keptIndex := max(local.CommitIndex, d.protectedIndex)
	kept := pb.Position{Index: keptIndex, Term: local.Log.FindTerm(keptIndex)}
	ownTerm := local.Log.FindTerm(position.Index)
	hasOtherTerm := position.Index <= keptIndex && ownTerm != 0 && ownTerm != position.Term
	// Restored voters can elect a second leader for a term. Its entries have other proposal IDs.
	ownProposalID := local.Log.FindProposalID(position.Index)
	hasOtherProposal := ownTerm == position.Term && ownProposalID != 0 && proposalID != 0 && ownProposalID != proposalID
	if position.ConflictsWith(kept) || hasOtherTerm || hasOtherProposal {
		return fmt.Errorf("entry %d of term %d from node %d conflicts with the local log up to entry %d of term %d",
			position.Index, position.Term, nodeID, kept.Index, kept.Term)
	}
	return nil
}

// CheckLeaderMessage returns the conflict in an append or a heartbeat of the current or a later term, or nil.
func (d *ConflictDetector) CheckLeaderMessage(nodeID uint32, message *pb.Message, local LocalState) error {
	conflict := d.findConflict(nodeID, pb.Position{Index: message.Index, Term: message.LogTerm}, message.Nonce, local)
	for _, entry := range message.Entries {
		if conflict != nil || entry.Index > local.Log.LastIndex() {
			break
		}
		conflict = d.findConflict(nodeID, pb.Position{Index: entry.Index, Term: entry.Term}, logstore.DecodeProposalID(entry.Data), local)
	}
	if conflict == nil && message.Commit >= local.CommitIndex {
		d.isCommitTermUnknown = false
	}
	return conflict
}

// CheckSnapshotOffer returns a conflict with the committed entries that offer names, or nil.
func (d *ConflictDetector) CheckSnapshotOffer(nodeID uint32, offer *pb.SnapshotOffer, local LocalState) error {
	for _, position := range append(slices.Clip(offer.TermHistory.GetPositions()), offer.Applied) {
		if conflict := d.findConflict(nodeID, pb.DecodePosition(position), 0, local); conflict != nil {
			return conflict
		}
	}
	return nil
}

// RecordLeaderConflict reports whether the replica is contradicted, which it is unless the leader may be older than the
// commit. A deposed leader can lack an entry of an earlier term that its successor has committed. In that case the
// replica must start a new run, whose term poll makes it ignore a deposed leader. A current leader then repeats the conflict.
func (d *ConflictDetector) RecordLeaderConflict() (isContradicted bool) {
	isContradicted = !d.isCommitTermUnknown
	d.isCommitTermUnknown = false
	return isContradicted
}
