// Package backuppb holds the messages of recovery extents.
package backuppb

import (
	"cmp"

	"github.com/tristore/tristore/internal/keyspan"
)

// Compare orders two positions of one key. A nil position is the lowest.
func (p *Position) Compare(other *Position) int {
	return cmp.Or(cmp.Compare(p.GetGeneration(), other.GetGeneration()), cmp.Compare(p.GetIndex(), other.GetIndex()))
}

// IsAfter reports whether p is later than other.
func (p *Position) IsAfter(other *Position) bool { return p.Compare(other) > 0 }

// SelectLater returns the later of two positions.
func SelectLater(a, b *Position) *Position {
	if b.IsAfter(a) {
		return b
	}
	return a
}

func (s *KeySpan) keys() keyspan.Span { return keyspan.Span{Start: s.GetStart(), End: s.GetEnd()} }

// EndsAfter reports whether the end of the span is above key.
func (s *KeySpan) EndsAfter(key []byte) bool { return s.keys().EndsAfter(key) }

// Contains reports whether key is in the span.
func (s *KeySpan) Contains(key []byte) bool { return s.keys().Contains(key) }

// Overlaps reports whether the spans have a key in common.
func (s *KeySpan) Overlaps(other *KeySpan) bool { return s.keys().Overlaps(other.keys()) }

// Intersect returns the keys that two overlapping spans have in common.
func (s *KeySpan) Intersect(other *KeySpan) *KeySpan {
	common := &KeySpan{Start: s.GetStart(), End: s.GetEnd()}
	if s.Contains(other.GetStart()) {
		common.Start = other.GetStart()
	}
	if len(other.GetEnd()) > 0 && s.EndsAfter(other.GetEnd()) {
		common.End = other.GetEnd()
	}
	return common
}
