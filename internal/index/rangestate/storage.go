package rangestate

import (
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
	ScanLocal(prefix []byte, visit func(key, value []byte) error) error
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
}

// NewStateMachine is Load for a replication host.
func NewStateMachine(view *replication.View) (replication.StateMachine, error) {
	machine, err := Load(view)
	return hostedMachine{machine}, err
}

// hostedMachine adapts a Machine to replication.StateMachine.
type hostedMachine struct{ machine *Machine }

// CommandResult is what the proposer of a command receives from its replication host.
type CommandResult struct {
	EntryIndex uint64
	Outcome    uint64           // For replication.CrossChecker.CheckOutcome.
	Results    []indexpb.Result // Nil if the command was damaged.
}

func (h hostedMachine) Apply(batch *replication.Batch, command []byte) (any, error) {
	results, err := h.machine.Apply(batch, command)
	batch.RecordOutcome(h.machine.outcome)
	if !batch.IsProposer() {
		return nil, err
	}
	return CommandResult{EntryIndex: batch.Index(), Outcome: h.machine.outcome, Results: results}, err
}

func (h hostedMachine) Flush(batch *replication.Batch) error {
	h.machine.Flush(batch)
	return nil
}
