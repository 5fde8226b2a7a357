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
	// FreeBytes includes it. IsCritical is set if they are less than half of the reserve.
	FreeBytes  uint64
	IsCritical bool
	StoreBytes uint64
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
	space.FreeBytes, space.IsCritical = usage.AvailBytes, usage.AvailBytes < reserve/2
	if usage.AvailBytes < reserve {
		space.LowDuration = driveCheckInterval
		if s.IsSpaceLow() {
			space.LowDuration += s.GetSpace().LowDuration
		} else {
			s.hasDeletions.Store(true)
		}
	}
	s.space.Store(space)
}
