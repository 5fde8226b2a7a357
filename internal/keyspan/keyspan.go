// Package keyspan compares and intersects half-open intervals of byte-string keys.
package keyspan

import "bytes"

// Span is the keys from Start up to but excluding End. An empty End is unbounded.
type Span struct{ Start, End []byte }

// EndsAfter reports whether key is below the end of s.
func (s Span) EndsAfter(key []byte) bool { return len(s.End) == 0 || bytes.Compare(key, s.End) < 0 }

// Contains reports whether key is in s.
func (s Span) Contains(key []byte) bool { return bytes.Compare(key, s.Start) >= 0 && s.EndsAfter(key) }

// Overlaps reports whether two nonempty spans have a key in common.
func (s Span) Overlaps(other Span) bool { return s.EndsAfter(other.Start) && other.EndsAfter(s.Start) }

// Intersect returns the keys that are in both s and other.
func (s Span) Intersect(other Span) Span {
	if bytes.Compare(other.Start, s.Start) > 0 {
		s.Start = other.Start
	}
	if len(s.End) == 0 || (len(other.End) > 0 && bytes.Compare(other.End, s.End) < 0) {
		s.End = other.End
	}
	return s
}

// PrefixEnd returns the smallest key above every key with prefix, or nil if there is none.
func PrefixEnd(prefix []byte) []byte {
	for i := len(prefix) - 1; i >= 0; i-- {
		if prefix[i] != 0xff {
			return append(prefix[:i:i], prefix[i]+1)
		}
	}
	return nil
}
