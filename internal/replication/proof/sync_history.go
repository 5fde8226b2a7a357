package proof

const (
	// nonceBitCount low bits of a sync count are a nonce. The other bits are the number of the sync in its run.
	nonceBitCount = 16
	// maxNonceCount nonces take 2 MiB, and cover 12 days of an idle store, or 17 minutes at 1,000 syncs a second.
	maxNonceCount = 1 << 20
)

// SyncHistory issues the sync counts of one run, in ascending order.
//
// A process that resumes from a snapshot of its memory repeats the numbers of its syncs, but not their nonces. It
// therefore recognizes a count of the original although it has overtaken it, and whoever has forwarded that count.
type SyncHistory struct {
	lastNumber uint64
	// nonces is a ring. Sync number n has the index (n-1) % maxNonceCount.
	nonces []uint16
}

// IssueCount returns the next count.
func (h *SyncHistory) IssueCount(nonce uint16) uint64 {
	if h.lastNumber < maxNonceCount {
		h.nonces = append(h.nonces, nonce)
	} else {
		h.nonces[h.lastNumber%maxNonceCount] = nonce
	}
	h.lastNumber++
	return h.lastNumber<<nonceBitCount | uint64(nonce)
}

// IsContradictedBy reports whether only another copy of this run can have issued witnessedCount.
func (h *SyncHistory) IsContradictedBy(witnessedCount uint64) bool {
	number := witnessedCount >> nonceBitCount
	if number > h.lastNumber {
		return true
	}
	return number != 0 && h.lastNumber-number < maxNonceCount && h.nonces[(number-1)%maxNonceCount] != uint16(witnessedCount)
}
