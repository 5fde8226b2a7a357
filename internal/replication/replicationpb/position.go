package replicationpb

import "cmp"

// Position identifies a log entry.
type Position struct{ Index, Term uint64 }

// Encode returns the stored and transmitted form.
func (p Position) Encode() *LogPosition { return &LogPosition{Index: p.Index, Term: p.Term} }

// DecodePosition is the inverse of Encode, and accepts nil.
func DecodePosition(p *LogPosition) Position { return Position{p.GetIndex(), p.GetTerm()} }

// IsAheadOf reports whether a log that ends at p is more up to date than one that ends at other.
func (p Position) IsAheadOf(other Position) bool { return p.Compare(other) > 0 }

// Compare orders positions by term, then by index.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

// ConflictsWith reports whether no log can hold both positions, because terms never decrease in a log.
func (p Position) ConflictsWith(other Position) bool {
	return (p.Index <= other.Index && p.Term > other.Term) || (p.Index >= other.Index && p.Term < other.Term)
}
