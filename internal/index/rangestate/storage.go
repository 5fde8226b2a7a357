package rangestate

import (
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/replication"
)

// rowReader is the common part of Batch and View.
type rowReader interface {
	Descriptor() *replication.Descriptor
	Get(key []byte) (value []byte, found bool, err error)
	GetLocal(key []byte) (value []byte, found bool, err error)
	NewIterator(span replication.Span) (*replication.Iterator, error)
	Scan(span replication.Span, visit func(key, value []byte) error) error
}

// View is a point-in-time state of a range. Its methods are specified by replication.View.
type View interface {
	rowReader
	ScanLocalSpan(span replication.Span, visit func(key, value []byte) error) error
}

// Batch holds the writes of consecutive commands of a range. Its methods are specified by replication.Batch.
type Batch interface {
	rowReader
	Index() uint64
	IsProposer() bool
	PeekCommitted(key []byte) (value []byte, found bool, err error)
	Set(key, value []byte)
	SetLocal(key, value []byte)
	Delete(key []byte)
	DeleteRow(key, value []byte)
}

// ResultListener receives the results of commands that another replica has proposed.
type ResultListener interface {
	// FindResultHandler returns nil, or a function that is called once views include the writer's current command. Neither blocks.
	FindResultHandler(rangeID, writerID uint64) func(CommandResult)
}

// OutboxListener learns of each state of an outbox, shortly before views include it. Its methods must not block.
type OutboxListener interface {
	// SetPendingOutbox gets nil if nothing is pending.
	SetPendingOutbox(rangeID, bucketID uint64, pending *indexpb.PendingOutbox)
	// RemoveForeignOutboxes reports that the range has only keys.
	RemoveForeignOutboxes(rangeID uint64, keys indexkey.Span)
}

// StoredResult is a result that is final for its mutation: the range repeats its status for every later attempt.
type StoredResult struct {
	Sequence uint64
	Result   *indexpb.Result
}

// NewStateMachine is Load for a replication host.
func NewStateMachine(view *replication.View, listener ResultListener, outboxListener OutboxListener) (replication.StateMachine, error) {
	machine, err := Load(view)
	if err != nil {
		return nil, err
	}
	outboxListener.RemoveForeignOutboxes(view.Descriptor().GroupId, GetSpan(view.Descriptor()))
	for bucketID := range machine.outboxes.byBucketID {
		outboxListener.SetPendingOutbox(view.Descriptor().GroupId, bucketID, machine.describeOutbox(view.Descriptor(), bucketID))
	}
	return hostedMachine{machine, listener, outboxListener}, nil
}

// hostedMachine adapts a Machine to replication.StateMachine.
type hostedMachine struct {
	machine        *Machine
	listener       ResultListener
	outboxListener OutboxListener
}

// awaitedBatch makes a follower compute the results that a proposer would.
type awaitedBatch struct{ *replication.Batch }

func (awaitedBatch) IsProposer() bool { return true }

// CommandResult is what the proposer of a command receives from its replication host.
type CommandResult struct {
	EntryIndex      uint64           // For replication.CrossChecker.CheckOutcome.
	Results         []indexpb.Result // Nil if the command was damaged.
	StoredResults   []StoredResult
	AdmissionStates []AdmissionState
	// DependsOnRows reports a result with a digest that is not the success of an unconditional PUT or DELETE.
	DependsOnRows bool
}

func (h hostedMachine) Apply(batch *replication.Batch, command []byte) (any, error) {
	var handleResult func(CommandResult)
	var appliedBatch Batch = batch
	if !batch.IsProposer() {
		if handleResult = h.listener.FindResultHandler(batch.Descriptor().GroupId, peekWriterID(command)); handleResult != nil {
			appliedBatch = awaitedBatch{batch}
		}
	}
	m := h.machine
	results, err := m.Apply(appliedBatch, command)
	batch.RecordOutcome(m.outcome)
	if !appliedBatch.IsProposer() {
		return nil, err
	}
	applied := CommandResult{
		EntryIndex: batch.Index(), Results: results, StoredResults: m.storedResults, AdmissionStates: m.admissionStates, DependsOnRows: m.dependsOnRows,
	}
	if handleResult != nil {
		batch.AddCommitCallback(func() { handleResult(applied) })
		return nil, err
	}
	return applied, err
}

func (h hostedMachine) Flush(batch *replication.Batch) error {
	for _, outbox := range h.machine.outboxes.changed {
		h.outboxListener.SetPendingOutbox(batch.Descriptor().GroupId, outbox.bucketID, h.machine.describeOutbox(batch.Descriptor(), outbox.bucketID))
	}
	h.machine.Flush(batch)
	return nil
}
