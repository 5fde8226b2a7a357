package replication

import (
	"context"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// applyTask is a run of committed entries without host commands. A replica has one at a time.
type applyTask struct {
	replica      *replica
	descriptor   *Descriptor
	stateMachine StateMachine
	entries      []*raftpb.Entry
	// applied is the position of the last entry.
	applied *pb.LogPosition
	// proposals is nil, or has for each entry its local proposal or nil.
	proposals []*proposal
}

func getPosition(entry *raftpb.Entry) logPosition {
	return logPosition{entry.GetIndex(), entry.GetTerm()}
}

// startApply hands the next committed entries to a worker. A host command changes state of the
// event loop, so it is applied here, between two tasks; then startApply returns true.
func (r *replica) startApply() bool {
	if r.isApplying || len(r.committedEntries) == 0 || !r.may(canApply) {
		return false
	}
	if r.canDeferApply() {
		r.wake()
		return false
	}
	r.lastApplyTick = r.host.tickCount
	count := 0
	for count < len(r.committedEntries) && hasApplicationCommands(r.committedEntries[count]) {
		count++
	}
	if len(r.viewRecorders) > 0 {
		count = min(count, 1)
	}
	entries := r.committedEntries[:max(count, 1)]
	if r.committedEntries = r.committedEntries[len(entries):]; len(r.committedEntries) == 0 {
		r.committedEntries = nil
	}
	if count == 0 {
		r.applyHostCommand(entries[0])
		return true
	}
	task := &applyTask{replica: r, descriptor: r.descriptor, stateMachine: *r.stateMachine.Load(), entries: entries}
	task.applied = r.log.encodePosition(entries[count-1].GetIndex())
	if len(r.proposals) > 0 {
		task.proposals = make([]*proposal, count)
		for i, entry := range entries {
			task.proposals[i] = r.takeProposal(entry.GetTerm(), getProposalID(entry.Data))
		}
	}
	r.isApplying, r.isApplyingProposals = true, task.proposals != nil
	r.host.applyQueues[r.groupID%uint64(len(r.host.applyQueues))].push(task)
	return false
}

func (h *Host) runApplyWorker(queue *workQueue[*applyTask]) {
	for tasks := queue.takeAll(); len(tasks) > 0; tasks = queue.takeAll() {
		for _, task := range tasks {
			h.runApplyTask(task)
		}
	}
}

func (h *Host) runApplyTask(task *applyTask) {
	results, err := h.applyEntries(h.ctx, task)
	if err != nil {
		if h.ctx.Err() == nil {
			h.store.Fail(fmt.Errorf("apply commands of group %d: %w", task.descriptor.GroupId, err))
		}
		for _, p := range task.proposals {
			p.fail(ErrOutcomeUnknown)
		}
		return
	}
	r := task.replica
	r.appliedIndex.Store(task.entries[len(task.entries)-1].GetIndex())
	h.inbox.postTask(func() {
		r.isApplying, r.isApplyingProposals = false, false
		r.finishApply(task.entries)
	})
	for _, p := range task.proposals {
		if p != nil {
			for i, callback := range p.callbacks {
				callback(results[i], nil)
			}
			results = results[len(p.callbacks):]
		}
	}
}

// applyEntries returns the results of the locally proposed commands. The batch is not synced: after
// a crash the entries are applied again from the log.
func (h *Host) applyEntries(ctx context.Context, task *applyTask) (results []any, err error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	batch := newBatch(h.store.database, task.descriptor)
	batch.filters = &h.store.filters
	batch.skips = h.skips
	defer batch.closeIterators()
	task.applied.ChangeDigest = task.replica.changeDigests.getLatest().Value
	var digests []ChangeDigest
	for i, entry := range task.entries {
		batch.index, batch.isProposer = entry.GetIndex(), task.proposals != nil && task.proposals[i] != nil
		timeMs, body := splitEntryData(entry.Data)
		batch.entryStarts = append(batch.entryStarts, entryStart{offset: batch.writes.Len(), timeMs: timeMs})
		for len(body) > 0 {
			var command []byte
			if command, body, err = cutField(body); err != nil {
				return nil, fmt.Errorf("decode entry %d: %w", batch.index, err)
			}
			result, err := task.stateMachine.Apply(batch, command)
			if err != nil {
				return nil, fmt.Errorf("entry %d: %w", batch.index, err)
			}
			if batch.isProposer {
				results = append(results, result)
			}
		}
		if len(batch.outcomes) > 0 {
			h.outcomes.add(entryKey{task.descriptor.GroupId, batch.index}, batch.outcomes)
			batch.outcomes = nil
		}
		if value := extendChangeDigest(task.applied.ChangeDigest, batch, h.config.Observer); value != task.applied.ChangeDigest {
			batch.entryStarts[i].digests = EntryDigests{Index: entry.GetIndex(), Before: task.applied.ChangeDigest, After: value}
			task.applied.ChangeDigest = value
			digests = append(digests, ChangeDigest{Index: entry.GetIndex(), Value: value})
		}
	}
	batch.entryStarts = append(batch.entryStarts, entryStart{offset: batch.writes.Len(), timeMs: batch.entryStarts[len(task.entries)-1].timeMs})
	if err := task.stateMachine.Flush(batch); err != nil {
		return nil, err
	}
	if record := h.config.Observer.ObserveChanges(task.descriptor, task.applied.Index, batch.iterateChanges); record.Value != nil {
		batch.setMessage(makeRecordKey(record.ID), record.Value)
	}
	batch.setMessage(makeStateKey(task.descriptor.GroupId, suffixApplied), task.applied)
	if err := h.store.commit(batch, pebble.NoSync); err != nil {
		return nil, err
	}
	task.replica.changeDigests.advance(task.applied.Index, digests...)
	return results, nil
}

func (r *replica) finishApply(entries []*raftpb.Entry) {
	r.applied = getPosition(entries[len(entries)-1])
	r.extendLeadership(entries)
	r.feedViewRecorders()
	r.markDirty()
	if r.node != nil {
		r.step(&raftpb.Message{Type: raftpb.MsgStorageApplyResp.Enum(), From: new(raft.LocalApplyThread), Entries: entries})
		r.trimLog()
	}
}

func (r *replica) applyHostCommand(entry *raftpb.Entry) {
	command, proposalID, err := decodeHostCommand(entry)
	failStoreOnError(err)
	p := r.takeProposal(entry.GetTerm(), proposalID)
	outcome := ErrOutcomeUnknown // if the store fails
	defer func() {
		if p != nil {
			for _, callback := range p.callbacks {
				callback(nil, outcome)
			}
		}
	}()
	if command.ExpectedGeneration != 0 && command.ExpectedGeneration != r.descriptor.Generation {
		r.commitHostCommand(entry, r.newHostCommandBatch())
		outcome = ErrDescriptorChanged
		return
	}
	switch operation := command.Operation.(type) {
	case *pb.HostCommand_Split:
		r.applySplit(entry, operation.Split)
	case *pb.HostCommand_Reconfiguration:
		r.applyReconfiguration(entry, operation.Reconfiguration)
	case *pb.HostCommand_SetCellId:
		r.applyCellChange(entry, operation.SetCellId)
	case *pb.HostCommand_Confirmation:
		r.commitHostCommand(entry, r.newHostCommandBatch())
		r.applyConfirmation(operation.Confirmation)
	case *pb.HostCommand_Marker:
		r.applyMarker(entry, operation.Marker)
	case *pb.HostCommand_ChecksumRequest:
		r.commitHostCommand(entry, r.newHostCommandBatch())
		r.startChecksum(operation.ChecksumRequest)
	default:
		failStoreOnError(fmt.Errorf("entry %d of group %d has an unknown operation", entry.GetIndex(), r.groupID))
	}
	outcome = nil
}

func (r *replica) newHostCommandBatch() *Batch { return newBatch(r.host.store.database, r.descriptor) }

// commitHostCommand commits batch atomically with the applied position of entry and, if it is a
// new one, with the batch's descriptor.
func (r *replica) commitHostCommand(entry *raftpb.Entry, batch *Batch) {
	if batch.descriptor != r.descriptor {
		batch.setMessage(makeStateKey(r.groupID, suffixDescriptor), batch.descriptor)
	}
	batch.setMessage(makeStateKey(r.groupID, suffixApplied), r.encodeHostCommandPosition(entry))
	failStoreOnError(r.host.store.commit(batch, pebble.NoSync))
	r.changeDigests.advance(entry.GetIndex())
	r.descriptor = batch.descriptor
	r.appliedIndex.Store(entry.GetIndex())
	r.finishApply([]*raftpb.Entry{entry})
}

// encodeHostCommandPosition returns the applied position after entry, which changes no rows.
func (r *replica) encodeHostCommandPosition(entry *raftpb.Entry) *pb.LogPosition {
	position := r.log.encodePosition(entry.GetIndex())
	position.ChangeDigest = r.changeDigests.getLatest().Value
	return position
}

// makeNextDescriptor returns a copy of the descriptor in the generation that entry produces.
func (r *replica) makeNextDescriptor(entry *raftpb.Entry) *Descriptor {
	descriptor := r.descriptor.CloneVT()
	descriptor.Generation++
	descriptor.EntryIndex, descriptor.EntryTerm = entry.GetIndex(), entry.GetTerm()
	return descriptor
}
