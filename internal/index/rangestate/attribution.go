package rangestate

import (
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/replication"
)

// attribution tells the change log which access key has requested the following writes of one command. It uses a
// group-local row, and each command ends with an empty ID, so the rows keep no trace of it.
type attribution struct{ accessKeyID string }

func (a *attribution) setRequester(batch Batch, accessKeyID string) {
	if accessKeyID != a.accessKeyID {
		a.accessKeyID = accessKeyID
		batch.SetLocal([]byte{localRequester}, append([]byte{indexpb.FormatVersion}, accessKeyID...))
	}
}

// ParseRequester returns the access key of the changes that follow localChange, if that sets it. It may be empty.
func ParseRequester(localChange replication.Change) (accessKeyID []byte, found bool) {
	if len(localChange.Key) != 2 || localChange.Key[1] != localRequester || len(localChange.Value) == 0 {
		return nil, false
	}
	return localChange.Value[1:], true
}
