package proof

// Disclosure is the highest sync count that the present run of a store has sent to one witness.
//
// A virtual machine that resumes from a snapshot of its memory continues a run, and counts the same numbers again.
// Its own count therefore shows no rollback once it has overtaken the witnessed one. The disclosed count stands still
// until the witness has reported what it remembers, so it stays behind, however late that witness is reached.
type Disclosure struct{ syncCount uint64 }

// Disclose returns the count to send. isChecked is true if the witness has reported since it was last silent.
func (d *Disclosure) Disclose(syncCount uint64, isChecked bool) uint64 {
	if isChecked {
		d.syncCount = syncCount
	}
	return d.syncCount
}

// IsContradictedBy reports whether only another copy of this run can have sent witnessedCount.
func (d *Disclosure) IsContradictedBy(witnessedCount uint64) bool {
	return witnessedCount > d.syncCount
}
