package backuppb

import (
	"slices"

	"github.com/tristore/tristore/internal/keyspan"
)

// SpanIndex finds items by their spans.
type SpanIndex[Item any] struct{ index keyspan.Index[Item] }

// NewSpanIndex keeps items, which the caller does not modify afterwards.
func NewSpanIndex[Item any](items []Item, getSpan func(Item) *KeySpan) SpanIndex[Item] {
	return SpanIndex[Item]{keyspan.NewIndex(items, func(item Item) keyspan.Span { return getSpan(item).keys() })}
}

// Find returns a new slice of the items that overlap span, in their original order.
func (x SpanIndex[Item]) Find(span *KeySpan) []Item { return x.index.Find(span.keys()) }

// IndexManifests is NewSpanIndex for manifests.
func IndexManifests(manifests []*Manifest) SpanIndex[*Manifest] {
	return NewSpanIndex(manifests, (*Manifest).GetSpan)
}

// IndexSpans is NewSpanIndex for spans.
func IndexSpans(spans []*KeySpan) SpanIndex[*KeySpan] {
	return NewSpanIndex(spans, func(span *KeySpan) *KeySpan { return span })
}

// ListExtentIDs returns the distinct extents of the chunks of m, which may be nil. The caller does not modify the result.
func (m *Manifest) ListExtentIDs() []uint64 {
	if m.GetSummary() != nil {
		return m.Summary.ExtentIds
	}
	var extentIDs []uint64
	for _, chunk := range m.GetChunks() {
		extentIDs = append(extentIDs, chunk.ExtentId)
	}
	slices.Sort(extentIDs)
	return slices.Clone(slices.Compact(extentIDs))
}

// CountChunks also counts those that a summary has replaced.
func (m *Manifest) CountChunks() int { return len(m.GetChunks()) + int(m.GetSummary().GetChunkCount()) }

// Summarize replaces the chunks of m, which is the message at block of the catalog extent catalogExtentID.
func (m *Manifest) Summarize(catalogExtentID uint64, block uint32) {
	m.Summary = &ChunkSummary{CatalogExtentId: catalogExtentID, Block: block, ChunkCount: uint32(len(m.Chunks)), ExtentIds: m.ListExtentIDs()}
	m.Chunks = nil
}
