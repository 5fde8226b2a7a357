package pebblestore

import (
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
)

// minUnscaledMemTableBytes is the memtable size below which the levels shrink with it. With Pebble's default sizes,
// every few flushes of such a memtable would rewrite the whole store.
const minUnscaledMemTableBytes = 128 << 10

// MakeOptions returns the format and the tuning of the Pebble database of a store. A program
// that builds a store offline needs them too.
func MakeOptions(config Config) *pebble.Options {
	options := &pebble.Options{
		FS:     config.FS,
		Merger: ledgerMerger,
		// Older formats cannot tell a damaged WAL from a torn one, and drop synced writes silently.
		FormatMajorVersion:          pebble.FormatValueSeparation,
		CacheSize:                   config.CacheBytes,
		MemTableSize:                config.MemTableBytes,
		MemTableStopWritesThreshold: 4,
		L0CompactionThreshold:       4,
		L0StopWritesThreshold:       maxLevel0SublevelCount,
		MaxOpenFiles:                computeMaxOpenTables(),
		CompactionConcurrencyRange:  func() (int, int) { return 1, 3 },
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10) // lower levels inherit it
	if memTableBytes := int64(config.MemTableBytes); memTableBytes > 0 && memTableBytes < minUnscaledMemTableBytes {
		options.TargetFileSizes[0] = memTableBytes
		options.LBaseMaxBytes = 2 * memTableBytes
	}
	return options
}

// computeMaxOpenTables keeps the tables of a terabyte open if the process may: a read that must open
// its table costs more than twice as much. Zero selects Pebble's default.
func computeMaxOpenTables() int {
	const maxTableCount, limitDivisor = 16384, 4
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return 0
	}
	return int(min(limit.Cur/limitDivisor, maxTableCount))
}
