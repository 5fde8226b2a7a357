package repair

import "sync/atomic"

// Progress counts the blocks that running tasks have completed. Control's extent rows change only at the end of a
// task, which can take minutes. The destination counts the current time slice, and the maintainer the earlier ones.
type Progress struct{ RebuiltBlocks, CopiedBlocks atomic.Int64 }

// progressShare is the part of a counter of Progress that belongs to one task or time slice.
type progressShare struct {
	counter    *atomic.Int64
	blockCount int64
}

func (p *Progress) newShare(priority int32) *progressShare {
	if priority == copyPriority {
		return &progressShare{counter: &p.CopiedBlocks}
	}
	return &progressShare{counter: &p.RebuiltBlocks}
}

func (s *progressShare) setBlockCount(blockCount int64) {
	s.counter.Add(blockCount - s.blockCount)
	s.blockCount = blockCount
}
