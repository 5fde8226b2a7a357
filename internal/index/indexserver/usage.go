package indexserver

import "maps"

// Usage is the size of a store and the load of the ranges that it leads.
type Usage struct {
	SizeBytes       uint64
	WritesPerSecond float64
	// SplitBlockedReasons holds, by range ID, why a range that needs a split has not split.
	SplitBlockedReasons map[uint64]string
}

// MeasureUsage visits no idle range.
func (s *Server) MeasureUsage() Usage {
	s.mutex.RLock()
	activeRanges := maps.Clone(s.activeRanges)
	s.mutex.RUnlock()
	usage := Usage{SizeBytes: s.size.byteCount.Load(), SplitBlockedReasons: map[uint64]string{}}
	for rangeID, active := range activeRanges {
		if status, _ := s.host.Status(rangeID); !status.IsLeader {
			continue
		}
		rates, splitBlockedReason := active.describe()
		usage.WritesPerSecond += rates.admitted
		if splitBlockedReason != "" {
			usage.SplitBlockedReasons[rangeID] = splitBlockedReason
		}
	}
	return usage
}
