package backuppb

import "sort"

// SetChangeTime dates the change at changeIndex. The calls for one batch ascend from zero.
func (b *ChangeBatch) SetChangeTime(changeIndex int, timeMs int64) {
	if changeIndex == 0 {
		b.TimeMs = timeMs
	} else if timeMs != b.FindChangeTimeMs(changeIndex) {
		b.LaterTimes = append(b.LaterTimes, &ChangeTime{ChangeIndex: uint32(changeIndex), TimeMs: timeMs})
	}
}

// FindChangeTimeMs returns the time of the change at changeIndex.
func (b *ChangeBatch) FindChangeTimeMs(changeIndex int) int64 {
	count := sort.Search(len(b.LaterTimes), func(index int) bool { return int(b.LaterTimes[index].ChangeIndex) > changeIndex })
	if count == 0 {
		return b.TimeMs
	}
	return b.LaterTimes[count-1].TimeMs
}

// FindNewestTimeMs returns the latest time of any change.
func (b *ChangeBatch) FindNewestTimeMs() int64 {
	newestMs := b.TimeMs
	for _, later := range b.LaterTimes {
		newestMs = max(newestMs, later.TimeMs)
	}
	return newestMs
}
