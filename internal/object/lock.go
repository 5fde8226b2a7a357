package object

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/release"
)

const timeConfirmationTimeout = 2 * time.Second

// Lock is the retention and the legal hold of a version. Storing one needs release.ObjectLock.
type Lock = indexpb.ObjectLock

// SetRetention gives a version the mode and the date of retention. It fails with ErrLocked or ErrRetentionUndecided
// if that would shorten or change a retention that applies.
func (s *Store) SetRetention(ctx context.Context, address Address, retention *Lock, conditions Conditions) error {
	return s.modifyVersion(ctx, address, func(ctx context.Context, epoch uint64) error {
		return s.mutateLockedVersion(ctx, conditions, func(lockConditions index.Conditions) error {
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
func (s *Store) mutateLockedVersion(ctx context.Context, conditions Conditions, mutate func(index.Conditions) error) error {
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
	controlContext, cancel := context.WithTimeout(ctx, timeConfirmationTimeout)
	defer cancel()
	timeMs, measuredMs, err := s.config.ReadConfirmedTime(controlContext)
	if err != nil {
		return fmt.Errorf("%w: %s", ErrRetentionUndecided, err.Error())
	}
	lockConditions.ReachedTime = &indexpb.ClockReading{TimeMs: timeMs, MeasuredMs: measuredMs}
	lockConditions.BypassesGovernance = conditions.BypassesGovernance
	return mutate(lockConditions)
}
