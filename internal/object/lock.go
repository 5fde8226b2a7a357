package object

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/timing"
)

const (
	timeConfirmationTimeout = 2 * time.Second
	// maxRetentionWait is how long a request after a retention's date waits for the rest of its period.
	maxRetentionWait = clusterpb.RetentionMargin + 250*time.Millisecond
	// minRetentionWait bounds the rate of requests to control.
	minRetentionWait = 20 * time.Millisecond
)

// RetentionDelayError means that a retention's date has passed, but its period has not been measured in full.
// After an outage the retention has ended and after a step of the clocks it has not, and no node can tell the two apart.
type RetentionDelayError struct {
	// Remaining is the part of the period that has yet to be measured.
	Remaining time.Duration
}

func (e *RetentionDelayError) Error() string {
	return fmt.Sprintf("%v: %v of its period have yet to be measured", ErrRetentionUndecided, e.Remaining)
}

// Unwrap returns ErrRetentionUndecided.
func (e *RetentionDelayError) Unwrap() error { return ErrRetentionUndecided }

// lockPredicate reports whether lock allows a change once reached has passed. It may modify lock.
type lockPredicate func(lock *Lock, reached *indexpb.ClockReading, bypassesGovernance bool) bool

// Lock is the retention and the legal hold of a version. Storing one needs release.ObjectLock.
type Lock = indexpb.ObjectLock

// SetRetention gives a version the mode and the date of retention. It fails with ErrLocked or ErrRetentionUndecided
// if that would shorten or change a retention that applies.
func (s *Store) SetRetention(ctx context.Context, address Address, retention *Lock, conditions Conditions) error {
	isAllowed := func(lock *Lock, reached *indexpb.ClockReading, bypassesGovernance bool) bool {
		return lock.ReplaceRetention(retention, reached, bypassesGovernance)
	}
	return s.modifyVersion(ctx, address, func(ctx context.Context, epoch uint64) error {
		return s.mutateLockedVersion(ctx, address, conditions, isAllowed, func(lockConditions index.Conditions) error {
			return s.config.Index.SetRetention(ctx, address.toKey(), epoch, address.toSelector(), retention, lockConditions)
		})
	})
}

// SetLegalHold places or removes the legal hold of a version.
func (s *Store) SetLegalHold(ctx context.Context, address Address, isHeld bool) error {
	return s.modifyVersion(ctx, address, func(ctx context.Context, epoch uint64) error {
		return s.config.Index.SetLegalHold(ctx, address.toKey(), epoch, address.toSelector(), isHeld)
	})
}

// mutateLockedVersion calls mutate with conditions, and with the time by which the range decides whether a retention has ended.
//
// This node's clock is no evidence, because it can jump. The first attempt has the time that control has recorded in the cached
// map, and needs no request to control. If the lock refuses that, a second attempt has the present time, which control confirms.
// isAllowed is the rule that the range applies to mutate.
func (s *Store) mutateLockedVersion(ctx context.Context, address Address, conditions Conditions, isAllowed lockPredicate, mutate func(index.Conditions) error) error {
	lockConditions := conditions.toIndex()
	if m := s.config.Source.Map(); m.Supports(release.ObjectLock) {
		now, err := s.config.WaitForTime(ctx)
		if err != nil {
			return err
		}
		lockConditions.ReachedTime = indexpb.NewRecordedReading(now, m.Header.ClockHistory)
		lockConditions.BypassesGovernance = conditions.BypassesGovernance
	}
	if err := mutate(lockConditions); !errors.Is(err, index.ErrLocked) {
		return err
	}
	version, err := s.config.Index.GetVersion(ctx, address.toKey(), address.toSelector())
	if errors.Is(err, index.ErrNotFound) {
		return err
	} else if err != nil {
		return fmt.Errorf("%w: read the lock: %s", ErrRetentionUndecided, err.Error())
	}
	lockConditions.BypassesGovernance = conditions.BypassesGovernance
	lockConditions.ReachedTime, err = s.waitForRetentionEnd(ctx, cmp.Or(version.Lock, new(Lock)), isAllowed, conditions.BypassesGovernance)
	if err != nil {
		return err
	}
	if err := mutate(lockConditions); !errors.Is(err, index.ErrLocked) {
		return err
	}
	return fmt.Errorf("%w: the lock has changed during the request", ErrRetentionUndecided)
}

// waitForRetentionEnd returns a confirmed time at which lock allows a change.
// It returns ErrLocked only for a legal hold, or for a date that the cluster time has not reached.
func (s *Store) waitForRetentionEnd(ctx context.Context, lock *Lock, isAllowed lockPredicate, bypassesGovernance bool) (*indexpb.ClockReading, error) {
	deadline := time.Now().Add(maxRetentionWait)
	for {
		controlContext, cancel := context.WithTimeout(ctx, timeConfirmationTimeout)
		timeMs, measuredMs, err := s.config.ReadConfirmedTime(controlContext)
		cancel()
		if err != nil {
			return nil, fmt.Errorf("%w: %s", ErrRetentionUndecided, err.Error())
		}
		reached := &indexpb.ClockReading{TimeMs: timeMs, MeasuredMs: measuredMs}
		if isAllowed(lock.CloneVT(), reached, bypassesGovernance) {
			return reached, nil
		}
		if !isAllowed(lock.CloneVT(), &indexpb.ClockReading{TimeMs: timeMs, MeasuredMs: math.MaxInt64}, bypassesGovernance) {
			return nil, ErrLocked
		}
		remaining := time.UnixMilli(lock.RetainUntil.MeasuredMs).Sub(time.UnixMilli(measuredMs))
		if remaining > time.Until(deadline) || !timing.Sleep(ctx, max(remaining, minRetentionWait)) {
			return nil, &RetentionDelayError{Remaining: remaining}
		}
	}
}
