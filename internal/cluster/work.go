package cluster

import (
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

// Work is a kind of background work on an extent. The values are stored and sent.
type Work uint32

// The kinds of work, and their number.
const (
	SealWork Work = iota
	ScrubWork
	RepairWork
	CollectionWork
	ErasureWork
	WorkCount
)

func (w Work) String() string {
	if w >= WorkCount {
		return "unknown"
	}
	return [WorkCount]string{"seal", "scrub", "repair", "collection", "erasure"}[w]
}

// MaxRecoveryExtentAge is the longest time for which a writer keeps a recovery extent open.
const MaxRecoveryExtentAge = 10 * time.Minute

const (
	// The retries of a job may take retryIntervalCount collection intervals, and at least minRetryAllowance, which
	// is twice the longest fixed delay between two attempts.
	retryIntervalCount = 30
	minRetryAllowance  = 2 * time.Minute
	// minBytesPerSecond is the progress that is expected of repair and collection on a drive that clients keep busy.
	minBytesPerSecond = 4 << 20
	// repairRateDivisor leaves most of repair_bytes_per_second for source reads and verification.
	repairRateDivisor = 4
	// referenceDriveBytes is the drive size at which the bounds of two sets of settings are compared.
	referenceDriveBytes = 1 << 40
)

// ComputeWorkBoundMs returns how long an extent may need work. driveBytes is the size of the shards on the fullest
// drive: repair and collection work through backlogs, so an extent can wait for all others on its drives.
func ComputeWorkBoundMs(work Work, settings *clusterpb.Settings, driveBytes uint64) int64 {
	retriesMs := max(retryIntervalCount*settings.CollectionIntervalMs, minRetryAllowance.Milliseconds())
	// A writer without a replacement keeps its extent for twice extent_max_age.
	sealMs := 2*settings.ExtentMaxAgeMs + settings.WriterLeaseMs + collectionEpochCount*settings.EpochIntervalMs + retriesMs
	switch work {
	case SealWork:
		return sealMs
	case ScrubWork:
		return 2*settings.ScrubPeriodMs + minRetryAllowance.Milliseconds()
	case RepairWork:
		bytesPerSecond := uint64(minBytesPerSecond)
		if settings.RepairBytesPerSecond > 0 {
			bytesPerSecond = min(bytesPerSecond, max(settings.RepairBytesPerSecond/repairRateDivisor, 1))
		}
		return retriesMs + int64(driveBytes*1000/bytesPerSecond)
	case CollectionWork: // Every open extent holds back the collectable epoch.
		return sealMs + int64(driveBytes*1000/minBytesPerSecond)
	default:
		return settings.ErasurePeriodMs
	}
}

// RecordShortenedBounds sets next.WorkBoundShortenedMs for a change of the header at nowMs. A shorter bound starts
// then, because the jobs have followed the previous settings until now.
func RecordShortenedBounds(previous, next *clusterpb.Header, nowMs int64) {
	next.WorkBoundShortenedMs = make([]int64, WorkCount)
	copy(next.WorkBoundShortenedMs, previous.WorkBoundShortenedMs)
	for work := range WorkCount {
		if ComputeWorkBoundMs(work, next.Settings, referenceDriveBytes) < ComputeWorkBoundMs(work, previous.Settings, referenceDriveBytes) {
			next.WorkBoundShortenedMs[work] = nowMs
		}
	}
}

// FindBoundStartMs returns when the settings last shortened the bound of work, or zero.
func (m *Map) FindBoundStartMs(work Work, nowMs int64) int64 {
	if int(work) >= len(m.Header.WorkBoundShortenedMs) {
		return 0
	}
	return DiscardFutureTime(m.Header.WorkBoundShortenedMs[work], nowMs)
}
