package rangestate

import (
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/replication"
)

// IsResultRow reports whether the group-local row with localKey holds results of writers.
func IsResultRow(localKey []byte) bool {
	return localKey[0] == localCheckpoint || localKey[0] == localJournal
}

// WriteRecoveredFloor sets the epoch floor of a recovered range. floor exceeds every epoch that was used before the
// recovery, so the range rejects the retries whose results it has lost (I7), and the commits that its lost
// floor would have rejected (I4).
func WriteRecoveredFloor(batch *replication.Batch, floor uint64) {
	batch.SetLocal([]byte{localEpochFloor}, indexpb.EncodeRow(&indexpb.EpochFloor{Epoch: floor}))
}
