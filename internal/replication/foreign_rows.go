package replication

import "github.com/tristore/tristore/internal/replication/logstore"

// A group-local row is foreign to a group if Config.ListForeignLocalSpans lists it. A group's span only shrinks, so such a
// row is foreign to its descendants too. The change log does not record that it is dropped: a recovery may restore it.

func (c *Config) mayDropForeignRows() bool {
	return c.DropsForeignLocalRows != nil && c.DropsForeignLocalRows()
}

// listForeignRowSpans returns the store keys, among the local rows of groupID, that are foreign to descriptor.
func (c *Config) listForeignRowSpans(groupID uint64, descriptor *Descriptor) (spans []Span) {
	for _, span := range c.ListForeignLocalSpans(descriptor) {
		spans = append(spans, Span{Start: logstore.MakeLocalRowKey(groupID, span.Start), End: logstore.MakeLocalRowKey(groupID, span.End)})
	}
	return spans
}

// dropForeignRows deletes the local rows that are foreign to the descriptor of batch.
func (h *Host) dropForeignRows(batch *Batch) {
	for _, span := range h.config.listForeignRowSpans(batch.Descriptor().GroupId, batch.Descriptor()) {
		batch.ClearSpan(span)
	}
}

// copyLocalRows gives child the local rows of the group parentID.
func (h *Host) copyLocalRows(batch *Batch, parentID uint64, child *Descriptor, omitsForeignRows bool) {
	copySpan := func(span Span) {
		failStoreOnError(h.store.Scan(span, func(key, value []byte) error {
			batch.Set(logstore.MakeLocalRowKey(child.GroupId, key[logstore.GroupPrefixLength:]), value)
			return nil
		}))
	}
	remaining := logstore.MakeGroupSpan(logstore.PrefixLocalRow, parentID)
	if omitsForeignRows {
		for _, foreign := range h.config.listForeignRowSpans(parentID, child) {
			copySpan(Span{Start: remaining.Start, End: foreign.Start})
			remaining.Start = foreign.End
		}
	}
	copySpan(remaining)
}
