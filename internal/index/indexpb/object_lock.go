package indexpb

import (
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

// NewRetention returns the lock that is requested at the cluster time now, and that no later step of that time ends before until.
// maxMeasuredMs is as in ClockHistory.BoundOffsetMs.
func NewRetention(mode clusterpb.RetentionMode, until, now time.Time, history *clusterpb.ClockHistory, maxMeasuredMs int64) *ObjectLock {
	untilMs := until.Add(time.Millisecond - 1).UnixMilli() // Rounded up.
	return &ObjectLock{Mode: mode, RetainUntil: &ClockReading{TimeMs: untilMs, MeasuredMs: untilMs - history.BoundOffsetMs(now.UnixMilli(), maxMeasuredMs)}}
}

// NewRecordedReading returns an instant that has passed, whatever the caller's clock now shows. It can be a minute old.
func NewRecordedReading(now time.Time, history *clusterpb.ClockHistory) *ClockReading {
	return &ClockReading{TimeMs: min(now.UnixMilli(), history.GetMeasuredMs()+history.GetMeasuredOffsetMs()), MeasuredMs: history.GetReachedMeasuredMs()}
}

// AllowsDeletion reports whether a version with the lock l, which may be nil, can be deleted once reached has passed.
func (l *ObjectLock) AllowsDeletion(reached *ClockReading, bypassesGovernance bool) bool {
	return !l.GetLegalHold() && !l.isRetained(reached, bypassesGovernance)
}

// ReplaceRetention gives l the retention of next, and reports whether that is allowed. A retention that applies can only be extended.
func (l *ObjectLock) ReplaceRetention(next *ObjectLock, reached *ClockReading, bypassesGovernance bool) bool {
	until := next.RetainUntil.CloneVT()
	if l.isRetained(reached, bypassesGovernance) {
		if until == nil || next.Mode != l.Mode || until.TimeMs < l.RetainUntil.TimeMs {
			return false
		}
		// After a step forward, a later date can be an earlier instant.
		until.MeasuredMs = max(until.MeasuredMs, l.RetainUntil.MeasuredMs)
	}
	l.Mode, l.RetainUntil = next.Mode, until
	return true
}

func (l *ObjectLock) isRetained(reached *ClockReading, bypassesGovernance bool) bool {
	until := l.GetRetainUntil()
	if until == nil || bypassesGovernance && l.Mode == clusterpb.RetentionMode_RETENTION_GOVERNANCE {
		return false
	}
	return until.TimeMs > reached.GetTimeMs() || until.MeasuredMs > reached.GetMeasuredMs()
}

// AppendLock sets Lock in the stored form of an Object that has none, without decoding it.
func AppendLock(row []byte, lock *ObjectLock) []byte {
	return append(row, EncodeRow(&Object{Lock: lock})[1:]...)
}
