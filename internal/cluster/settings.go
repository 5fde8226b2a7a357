package cluster

import (
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

// DefaultRebuildDeadlineMs is seven days. It also applies while the setting is zero.
const DefaultRebuildDeadlineMs = 7 * 24 * 3600 * 1000

// DefaultSettings returns the settings of a new cluster.
func DefaultSettings() *clusterpb.Settings {
	const day = 24 * time.Hour
	return &clusterpb.Settings{
		RangeMaxBytes:            512 << 20,
		ExtentMaxBytes:           1 << 30,
		ExtentMaxAgeMs:           (10 * time.Minute).Milliseconds(),
		EpochIntervalMs:          (30 * time.Second).Milliseconds(),
		NodeDownTimeoutMs:        (5 * time.Second).Milliseconds(),
		WriterLeaseMs:            (20 * time.Second).Milliseconds(),
		RebuildDelayMs:           (15 * time.Minute).Milliseconds(),
		RebuildDeadlineMs:        DefaultRebuildDeadlineMs,
		ScrubBytesPerSecond:      8 << 20,
		ScrubPeriodMs:            (14 * day).Milliseconds(),
		AuditPeriodMs:            (30 * day).Milliseconds(),
		CollectionIntervalMs:     time.Minute.Milliseconds(),
		QuarantinePeriodMs:       day.Milliseconds(),
		AbandonedUploadAgeMs:     (7 * day).Milliseconds(),
		CompactionGarbagePercent: 30,
		VoterReplacementDelayMs:  (20 * time.Second).Milliseconds(),
		MaxConcurrentMoves:       256,
		CheckpointPeriodMs:       (7 * day).Milliseconds(),
		ErasurePeriodMs:          (30 * day).Milliseconds(),
		FeedRetentionMs:          DefaultFeedRetentionMs,
		RepackAgeMs:              (6 * time.Hour).Milliseconds(),
	}
}

// ApplyMissingDefaults gives each unset setting its default.
// A cluster that an earlier release created lacks these settings.
func ApplyMissingDefaults(settings *clusterpb.Settings) {
	defaults := DefaultSettings()
	if settings.RepackAgeMs == 0 {
		settings.RepackAgeMs = defaults.RepackAgeMs
	}
	if settings.CheckpointPeriodMs == 0 {
		settings.CheckpointPeriodMs = defaults.CheckpointPeriodMs
	}
	if settings.ErasurePeriodMs == 0 {
		settings.ErasurePeriodMs = max(defaults.ErasurePeriodMs, ComputeMinErasurePeriodMs(settings))
	}
}

// Duration converts a setting in milliseconds.
func Duration(milliseconds int64) time.Duration {
	return time.Duration(milliseconds) * time.Millisecond
}
