package replication

import "github.com/cockroachdb/pebble/v2"

// InjectRowLoss deletes the rows in span from this store alone, without a log entry. It is for tests of
// a replica whose rows are silently wrong; no RPC reaches it.
func (h *Host) InjectRowLoss(span Span) error {
	batch := h.store.NewBatch(nil)
	batch.DeleteSpan(span)
	return h.store.Commit(batch, pebble.Sync)
}
