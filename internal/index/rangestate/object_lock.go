package rangestate

import (
	"cmp"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index/indexpb"
)

// checkObjectLockEnabled refuses a mutation with a lock unless the bucket has object lock. Such a bucket has
// versioning enabled permanently, so no write replaces a locked version, and only deleteVersion can remove one.
func (c *change) checkObjectLockEnabled() indexpb.Status {
	if c.mutation.Arguments.GetLock() != nil && c.getConfiguration().GetObjectLock() == nil {
		return indexpb.Status_OBJECT_LOCK_DISABLED
	}
	return indexpb.Status_OK
}

// buildNewLock returns the lock of the version that the mutation creates, or nil. Without a requested retention, it has
// the bucket's default, which starts at the version's modification time.
func (c *change) buildNewLock() *indexpb.ObjectLock {
	requested := c.mutation.Arguments.GetLock()
	defaults := c.getConfiguration().GetObjectLock()
	if requested.GetMode() != clusterpb.RetentionMode_RETENTION_NONE || defaults.GetDefaultMode() == clusterpb.RetentionMode_RETENTION_NONE {
		return requested
	}
	modified := time.UnixMilli(c.timeMs).UTC()
	lock := cmp.Or(requested.CloneVT(), new(indexpb.ObjectLock))
	lock.Mode = defaults.DefaultMode
	untilMs := modified.AddDate(int(defaults.DefaultYears), 0, int(defaults.DefaultDays)).UnixMilli()
	lock.RetainUntil = &indexpb.ClockReading{TimeMs: untilMs, MeasuredMs: untilMs - c.mutation.ClockOffsetMs}
	return lock
}

// setLock applies SET_RETENTION or SET_LEGAL_HOLD.
func (c *change) setLock() (indexpb.Status, error) {
	arguments := c.mutation.Arguments
	if arguments.GetLock() == nil {
		return indexpb.Status_INVALID, nil
	}
	return c.modifyVersion(func(version *indexpb.Object) indexpb.Status {
		version.Lock = cmp.Or(version.Lock, new(indexpb.ObjectLock))
		if c.mutation.Kind == indexpb.Mutation_SET_LEGAL_HOLD {
			version.Lock.LegalHold = arguments.Lock.LegalHold
		} else if !version.Lock.ReplaceRetention(arguments.Lock, arguments.ReachedTime, arguments.BypassesGovernance) {
			return indexpb.Status_LOCKED
		}
		return indexpb.Status_OK
	})
}
