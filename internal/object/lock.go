package object

import (
	"context"

	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/release"
)

// Lock is the retention and the legal hold of a version. Storing one needs release.ObjectLock.
type Lock = indexpb.ObjectLock

// SetRetention gives a version the mode and the date of retention. It fails with ErrLocked if that would
// shorten or change a retention that applies.
func (s *Store) SetRetention(ctx context.Context, address Address, retention *Lock, conditions Conditions) error {
	return s.modifyVersion(ctx, address, func(ctx context.Context, epoch uint64) error {
		lockConditions, err := s.buildLockConditions(ctx, conditions)
		if err != nil {
			return err
		}
		return s.config.Index.SetRetention(ctx, address.toKey(), epoch, address.toSelector(), retention, lockConditions)
	})
}

// SetLegalHold places or removes the legal hold of a version.
func (s *Store) SetLegalHold(ctx context.Context, address Address, isHeld bool) error {
	return s.modifyVersion(ctx, address, func(ctx context.Context, epoch uint64) error {
		return s.config.Index.SetLegalHold(ctx, address.toKey(), epoch, address.toSelector(), isHeld)
	})
}

// buildLockConditions adds to conditions what a range needs to decide whether a retention applies. The time is the
// cluster time, which the clocks of no single site can advance. An outdated map omits it, and every retention then applies.
func (s *Store) buildLockConditions(ctx context.Context, conditions Conditions) (index.Conditions, error) {
	lockConditions := conditions.toIndex()
	if !s.config.Source.Map().Supports(release.ObjectLock) {
		return lockConditions, nil
	}
	now, err := s.config.WaitForTime(ctx)
	lockConditions.ClusterTimeMs = now.UnixMilli()
	lockConditions.BypassesGovernance = conditions.BypassesGovernance
	return lockConditions, err
}
