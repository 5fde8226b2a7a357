package indexpb

import "github.com/tristore/tristore/internal/cluster/clusterpb"

// AllowsDeletion reports whether a version with the lock l, which may be nil, can be deleted at the cluster time nowMs.
func (l *ObjectLock) AllowsDeletion(nowMs int64, bypassesGovernance bool) bool {
	return !l.GetLegalHold() && !l.isRetained(nowMs, bypassesGovernance)
}

// AllowsRetention reports whether the retention of next can replace that of l, which may be nil. While a
// retention applies, it can only be extended.
func (l *ObjectLock) AllowsRetention(next *ObjectLock, nowMs int64, bypassesGovernance bool) bool {
	return !l.isRetained(nowMs, bypassesGovernance) || next.GetMode() == l.Mode && next.RetainUntilMs >= l.RetainUntilMs
}

func (l *ObjectLock) isRetained(nowMs int64, bypassesGovernance bool) bool {
	isBypassed := bypassesGovernance && l.GetMode() == clusterpb.RetentionMode_RETENTION_GOVERNANCE
	return l.GetRetainUntilMs() > nowMs && !isBypassed
}

// AppendLock sets Lock in the stored form of an Object that has none, without decoding it.
func AppendLock(row []byte, lock *ObjectLock) []byte {
	return append(row, EncodeRow(&Object{Lock: lock})[1:]...)
}
