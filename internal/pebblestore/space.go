package pebblestore

import "time"

// The reserve holds the memtable flushes and compactions that deletes need to free space.
const (
	reserveFraction = 50
	minReserveBytes = 256 << 20
)

// Space is one measurement of a store's drive.
type Space struct {
	// AvailableBytes excludes the reserve.
	AvailableBytes uint64
	StoreBytes     uint64
	// LowDuration is the time for which less than the reserve has been free, rounded up.
	LowDuration time.Duration
}

// GetSpace returns the last measurement, or nil if the filesystem has reported none.
func (s *Store) GetSpace() *Space { return s.space.Load() }

// IsSpaceLow reports that only the reserve of the store's drive is free.
func (s *Store) IsSpaceLow() bool {
	space := s.GetSpace()
	return space != nil && space.LowDuration > 0
}

func (s *Store) measureSpace() {
	usage, err := s.fs.GetDiskUsage(s.config.Directory)
	if err != nil {
		return
	}
	reserve := min(max(usage.TotalBytes/reserveFraction, minReserveBytes), usage.TotalBytes/4)
	space := &Space{AvailableBytes: usage.AvailBytes - min(usage.AvailBytes, reserve), StoreBytes: s.storeBytes}
	if usage.AvailBytes < reserve {
		space.LowDuration = driveCheckInterval
		if previous := s.GetSpace(); previous != nil {
			space.LowDuration += previous.LowDuration
		}
	}
	s.space.Store(space)
}
