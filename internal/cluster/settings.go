package cluster

import (
	"cmp"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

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
		RepackAgeMs:              (6 * time.Hour).Milliseconds(),
	}
}

// addBaselineSettings returns a copy of settings with the defaults of those that releases before 0.3.0 lack.
func addBaselineSettings(settings *clusterpb.Settings) *clusterpb.Settings {
	settings, defaults := settings.CloneVT(), DefaultSettings()
	settings.RepackAgeMs = cmp.Or(settings.RepackAgeMs, defaults.RepackAgeMs)
	settings.CheckpointPeriodMs = cmp.Or(settings.CheckpointPeriodMs, defaults.CheckpointPeriodMs)
	settings.ErasurePeriodMs = cmp.Or(settings.ErasurePeriodMs, max(defaults.ErasurePeriodMs, ComputeMinErasurePeriodMs(settings)))
	return settings
}

// Duration converts a setting in milliseconds.
func Duration(milliseconds int64) time.Duration {
	return time.Duration(milliseconds) * time.Millisecond
}
