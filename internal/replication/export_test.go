package replication

import "github.com/cockroachdb/pebble/v2"

// DamageTermArchive makes the next read of the group's term archive fail.
func (h *Host) DamageTermArchive(groupID uint64) error {
	return h.store.database.Set(makeStateKey(groupID, suffixTermArchive), []byte{0xff}, pebble.NoSync)
}

// ProveStore stands for evidence that proves the store, rightly or wrongly. Unlike an attestation, it confirms no replica.
func (h *Host) ProveStore() { h.witness.evidence.isProved.Store(true) }
