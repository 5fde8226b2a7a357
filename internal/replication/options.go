package replication

import (
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
)

// MakeDatabaseOptions returns the format and the tuning of the Pebble database of a store. A program
// that builds a store offline needs them too.
func MakeDatabaseOptions(config Config) *pebble.Options {
	config.applyDefaults()
	options := &pebble.Options{
		FS: config.FS,
		// Older formats cannot tell a damaged WAL from a torn one, and drop synced writes silently.
		FormatMajorVersion:          pebble.FormatValueSeparation,
		CacheSize:                   config.CacheBytes,
		MemTableSize:                config.MemTableBytes,
		MemTableStopWritesThreshold: 4,
		L0CompactionThreshold:       4,
		L0StopWritesThreshold:       200,
		CompactionConcurrencyRange:  func() (int, int) { return 1, 3 },
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10) // lower levels inherit it
	return options
}
