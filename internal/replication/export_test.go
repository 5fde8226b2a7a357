package replication

import "github.com/cockroachdb/pebble/v2"

// DamageTermArchive makes the next read of the group's term archive fail.
func (h *Host) DamageTermArchive(groupID uint64) error {
	return h.store.database.Set(makeStateKey(groupID, suffixTermArchive), []byte{0xff}, pebble.NoSync)
}
