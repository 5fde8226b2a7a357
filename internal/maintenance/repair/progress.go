package repair

import "sync/atomic"

// progressShare is what one task or time slice has added to a counter of its Service.
type progressShare struct {
	counter    *atomic.Int64
	blockCount int64
}

func (s *Service) newProgressShare(isCopy bool) *progressShare {
	if isCopy {
		return &progressShare{counter: &s.copiedBlocks}
	}
	return &progressShare{counter: &s.repairedBlocks}
}

// setProgress replaces the share by blockCount blocks in each of slotCount slots.
func (p *progressShare) setProgress(blockCount uint32, slotCount int) {
	total := int64(blockCount) * int64(slotCount)
	p.counter.Add(total - p.blockCount)
	p.blockCount = total
}

// CountPartialBlocks returns the shard blocks that running rebuilds and copies have completed. Their maintainer counts
// the finished time slices, and their destination a slice that is overdue.
func (s *Service) CountPartialBlocks() (repaired, copied uint64) {
	return uint64(s.repairedBlocks.Load()), uint64(s.copiedBlocks.Load())
}
