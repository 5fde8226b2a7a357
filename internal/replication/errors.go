package replication

import (
	"errors"
	"fmt"

	"github.com/tristore/tristore/internal/pebblestore"
	"github.com/tristore/tristore/internal/replication/logstore"
)

// ErrOutcomeUnknown is the only error of a proposal that may have been, or may still be, applied.
// After any other error the command is certain never to be applied.
var ErrOutcomeUnknown = errors.New("proposal outcome unknown")

var (
	// ErrGroupNotFound reports that this store has no replica of the group.
	ErrGroupNotFound = logstore.ErrGroupNotFound
	// ErrOverloaded reports that the group's queue of proposals or reads is full.
	ErrOverloaded = errors.New("group is overloaded")
	// ErrDescriptorChanged reports that the group was split or reconfigured after a request was made.
	ErrDescriptorChanged = errors.New("descriptor changed")
	// ErrCorrupt reports that the store holds damaged data. The next Open moves it aside and
	// starts empty, with a new identity.
	ErrCorrupt = pebblestore.ErrCorrupt
	// ErrClosed reports that the host was closed or that its store has failed.
	ErrClosed = logstore.ErrClosed
	// ErrOutdated reports that a witness has seen a later state of the store than the one from which this process continues.
	ErrOutdated = errors.New("the store is older than a witness remembers it")
	// ErrForeignStore reports that a store belongs to another cluster, node or application.
	ErrForeignStore = logstore.ErrForeignStore
)

// NotLeaderError reports that the local replica does not lead the group.
type NotLeaderError struct {
	GroupID uint64
	// LeaderNodeID is the presumed leader, or 0 during an election.
	LeaderNodeID uint32
}

func (e *NotLeaderError) Error() string {
	return fmt.Sprintf("not the leader of group %d (leader node %d)", e.GroupID, e.LeaderNodeID)
}

// storeFailure is the panic value with which the event loop abandons work that cannot return an
// error, such as a log read inside Raft. The loop recovers it and fails the store.
type storeFailure struct{ error }

func failStoreOnError(err error) {
	if err != nil {
		panic(storeFailure{err})
	}
}
