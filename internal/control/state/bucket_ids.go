package state

const (
	// MaxBucketIDIncrement bounds Command.BucketIdIncrement. Each millisecond has this many bucket IDs.
	MaxBucketIDIncrement = 1 << 20
	// maxBucketIDTimeMs keeps a wrong clock from using more than a quarter of the bucket IDs.
	maxBucketIDTimeMs = 1 << 42
)

// skipBucketIDs advances the last bucket ID to one that is derived from nowMs, and then by the random increment.
// A group that was restored from copies has forgotten its latest IDs, whose objects may remain in the index. The time
// excludes those IDs, and the increment makes a collision improbable if the time is wrong. A zero increment skips nothing.
func (m *Machine) skipBucketIDs(nowMs int64, increment uint32) {
	if increment > 0 {
		firstID := uint64(min(max(nowMs, 0), maxBucketIDTimeMs)) * MaxBucketIDIncrement
		m.counters.LastBucketId = max(m.counters.LastBucketId, firstID) + uint64(increment)
	}
}
