package replication

import (
	"context"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tristore/tristore/internal/replication/logstore"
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

func getPosition(entry *raftpb.Entry) logstore.Position {
	return logstore.Position{Index: entry.GetIndex(), Term: entry.GetTerm()}
}

// applier passes the committed entries of a replica to the apply workers, and executes its host commands.
type applier struct {
	replica *replica
	// parentTerms precede the split that has created the replica. They are not stored.
	parentTerms      []TermStart
	applyWaiters     []*applyWaiter
	viewRecorders    []*viewRecorder
	committedEntries []*raftpb.Entry
	isApplying       bool
	lastApplyTick    uint64
}

// startApply hands the next committed entries to a worker. A host command changes state of the
// event loop, so it is applied here, between two tasks; then startApply returns true.
func (a *applier) startApply() bool {
	r := a.replica
	if a.isApplying || len(a.committedEntries) == 0 || !r.may(canApply) {
		return false
	}
	if a.canDeferApply() {
		r.wake()
		return false
	}
	a.lastApplyTick = r.host.tickCount
	count := 0
	for count < len(a.committedEntries) && logstore.HasApplicationCommands(a.committedEntries[count]) {
		count++
	}
	if len(a.viewRecorders) > 0 {
		count = min(count, 1)
	}
	entries := a.committedEntries[:max(count, 1)]
	if a.committedEntries = a.committedEntries[len(entries):]; len(a.committedEntries) == 0 {
		a.committedEntries = nil
	}
	if count == 0 {
		a.applyHostCommand(entries[0])
		return true
	}
	task := &applyTask{replica: r, descriptor: r.descriptor, stateMachine: *r.stateMachine.Load(), entries: entries}
	task.applied = r.log.EncodePosition(entries[count-1].GetIndex())
	if len(r.requests.proposals) > 0 {
		task.proposals = make([]*proposal, count)
		for i, entry := range entries {
			task.proposals[i] = r.requests.takeProposal(entry.GetTerm(), logstore.GetProposalID(entry.Data))
		}
	}
	a.isApplying, r.requests.isApplyingProposals = true, task.proposals != nil
	r.host.applyPool.applyQueues[r.groupID%uint64(len(r.host.applyPool.applyQueues))].push(task)
	return false
}

// applyPool runs the apply workers. All tasks of a group go to one of its queues.
type applyPool struct {
	host        *Host
	applyQueues []*workQueue[*applyTask]
}

func (w *applyPool) runApplyWorker(queue *workQueue[*applyTask]) {
	for tasks := queue.takeAll(); len(tasks) > 0; tasks = queue.takeAll() {
		for _, task := range tasks {
			w.runApplyTask(task)
		}
	}
}

func (w *applyPool) runApplyTask(task *applyTask) {
	h := w.host
	results, err := w.applyEntries(h.ctx, task)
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
		r.applier.isApplying, r.requests.isApplyingProposals = false, false
		r.applier.finishApply(task.entries)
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
func (w *applyPool) applyEntries(ctx context.Context, task *applyTask) (results []any, err error) {
	h := w.host
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	batch := h.store.NewApplyBatch(task.descriptor)
	defer batch.CloseIterators()
	task.applied.ChangeDigest = task.replica.changeDigests.getLatest().Value
	var digests []ChangeDigest
	for i, entry := range task.entries {
		timeMs, body := logstore.SplitEntryData(entry.Data)
		batch.BeginEntry(entry.GetIndex(), timeMs, task.proposals != nil && task.proposals[i] != nil)
		for len(body) > 0 {
			var command []byte
			if command, body, err = logstore.CutField(body); err != nil {
				return nil, fmt.Errorf("decode entry %d: %w", batch.Index(), err)
			}
			result, err := task.stateMachine.Apply(batch, command)
			if err != nil {
				return nil, fmt.Errorf("entry %d: %w", batch.Index(), err)
			}
			if batch.IsProposer() {
				results = append(results, result)
			}
		}
		if outcome := batch.TakeOutcome(); outcome != 0 {
			h.outcomes.add(entryKey{task.descriptor.GroupId, batch.Index()}, outcome)
		}
		if value := extendChangeDigest(task.applied.ChangeDigest, batch, h.config.Observer); value != task.applied.ChangeDigest {
			batch.SetEntryDigests(EntryDigests{Index: entry.GetIndex(), Before: task.applied.ChangeDigest, After: value})
			task.applied.ChangeDigest = value
			digests = append(digests, ChangeDigest{Index: entry.GetIndex(), Value: value})
		}
	}
	batch.EndEntries()
	if err := task.stateMachine.Flush(batch); err != nil {
		return nil, err
	}
	if record := h.config.Observer.ObserveChanges(task.descriptor, task.applied.Index, batch.IterateChanges); record.Value != nil {
		batch.SetMessage(logstore.MakeRecordKey(record.ID), record.Value)
	}
	batch.SetMessage(logstore.MakeStateKey(task.descriptor.GroupId, logstore.SuffixApplied), task.applied)
	if err := h.store.Commit(batch, pebble.NoSync); err != nil {
		return nil, err
	}
	task.replica.changeDigests.advance(task.applied.Index, digests...)
	batch.RunCommitCallbacks()
	return results, nil
}

func (a *applier) finishApply(entries []*raftpb.Entry) {
	r := a.replica
	r.applied = getPosition(entries[len(entries)-1])
	a.extendLeadership(entries)
	a.feedViewRecorders()
	r.markDirty()
	if r.node != nil {
		r.step(&raftpb.Message{Type: raftpb.MsgStorageApplyResp.Enum(), From: new(raft.LocalApplyThread), Entries: entries})
		r.trimLog()
	}
}

func (a *applier) applyHostCommand(entry *raftpb.Entry) {
	r := a.replica
	command, proposalID, err := logstore.DecodeHostCommand(entry)
	failStoreOnError(err)
	p := r.requests.takeProposal(entry.GetTerm(), proposalID)
	outcome := ErrOutcomeUnknown // if the store fails
	defer func() {
		if p != nil {
			for _, callback := range p.callbacks {
				callback(nil, outcome)
			}
		}
	}()
	if command.ExpectedGeneration != 0 && command.ExpectedGeneration != r.descriptor.Generation {
		a.commitHostCommand(entry, a.newHostCommandBatch())
		outcome = ErrDescriptorChanged
		return
	}
	switch operation := command.Operation.(type) {
	case *pb.HostCommand_Split:
		a.applySplit(entry, operation.Split)
	case *pb.HostCommand_Reconfiguration:
		a.applyReconfiguration(entry, operation.Reconfiguration)
	case *pb.HostCommand_SetCellId:
		a.applyCellChange(entry, operation.SetCellId)
	case *pb.HostCommand_Confirmation:
		a.commitHostCommand(entry, a.newHostCommandBatch())
		r.voter.applyConfirmation(operation.Confirmation)
	case *pb.HostCommand_Marker:
		a.applyMarker(entry, operation.Marker)
	case *pb.HostCommand_ChecksumRequest:
		batch := a.newHostCommandBatch()
		if operation.ChecksumRequest.DropsForeignRows {
			r.host.dropForeignRows(batch)
		}
		a.commitHostCommand(entry, batch)
		r.comparer.startChecksum(operation.ChecksumRequest)
	default:
		failStoreOnError(fmt.Errorf("entry %d of group %d has an unknown operation", entry.GetIndex(), r.groupID))
	}
	outcome = nil
}

func (a *applier) newHostCommandBatch() *Batch {
	return a.replica.host.store.NewBatch(a.replica.descriptor)
}

// commitHostCommand commits batch atomically with the applied position of entry and, if it is a
// new one, with the batch's descriptor.
func (a *applier) commitHostCommand(entry *raftpb.Entry, batch *Batch) {
	r := a.replica
	if batch.Descriptor() != r.descriptor {
		batch.SetMessage(logstore.MakeStateKey(r.groupID, logstore.SuffixDescriptor), batch.Descriptor())
	}
	batch.SetMessage(logstore.MakeStateKey(r.groupID, logstore.SuffixApplied), a.encodeHostCommandPosition(entry))
	failStoreOnError(r.host.store.Commit(batch, pebble.NoSync))
	r.changeDigests.advance(entry.GetIndex())
	r.descriptor = batch.Descriptor()
	r.appliedIndex.Store(entry.GetIndex())
	a.finishApply([]*raftpb.Entry{entry})
}

// encodeHostCommandPosition returns the applied position after entry, which changes no rows.
func (a *applier) encodeHostCommandPosition(entry *raftpb.Entry) *pb.LogPosition {
	r := a.replica
	position := r.log.EncodePosition(entry.GetIndex())
	position.ChangeDigest = r.changeDigests.getLatest().Value
	return position
}

// makeNextDescriptor returns a copy of the descriptor in the generation that entry produces.
func (a *applier) makeNextDescriptor(entry *raftpb.Entry) *Descriptor {
	descriptor := a.replica.descriptor.CloneVT()
	descriptor.Generation++
	descriptor.EntryIndex, descriptor.EntryTerm = entry.GetIndex(), entry.GetTerm()
	return descriptor
}
