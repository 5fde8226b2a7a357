package object

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/release"
)

// ClosingDelay is how long after the end of a second the writes of a busy range have closed it. An earlier read
// leaves the second open, and so needs no commit. See journal/final-write-times.md.
const ClosingDelay = 250 * time.Millisecond

// isSecondClosed reports whether no later write of the key can have the second of version, or an earlier one.
func (s *Store) isSecondClosed(version index.VersionRead) bool {
	if version.TimeFloorMs == 0 && !s.config.Source.Map().Supports(release.FinalTimes) {
		return true // A store of release 0.4.0 reports no floor, and the dates that it serves promise nothing.
	}
	return version.TimeFloorMs > version.Object.ModifiedMs
}

// CloseSecond returns version, or a later state of its address, with IsSecondClosed set if that second had ended at readTime.
// readTime is a cluster time from before the read of version.
//
// A write gets its time before its commit, which can stall while reads still return its predecessor. So the reader raises the
// range's time floor past the second of version, and reads once more. A stalled write either precedes that commit in the log,
// and the second read returns it, or follows it and is raised to the floor. The error is that of the commit or of the
// second read, as for Get. version is then still a valid result, with its second open.
func (s *Store) CloseSecond(ctx context.Context, version *Object, readTime time.Time) (*Object, error) {
	floor := readTime.Add(-ClosingDelay).Truncate(time.Second)
	if version.IsSecondClosed || !version.Modified.Before(floor) {
		return version, nil
	}
	address := version.address
	err := s.callIndex(ctx, address.BucketID, func(ctx context.Context) error {
		err := s.config.Index.AdvanceTime(ctx, address.toKey(), s.config.Source.Map().Header.Epoch, floor.UnixMilli())
		if errors.Is(err, index.ErrOutcomeUnknown) { // The commit changes no object, so the client can repeat its read.
			return fmt.Errorf("%w: close the second of the object: %s", index.ErrUnavailable, err.Error())
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	read, err := s.readVersion(ctx, address, nil)
	if err != nil {
		return nil, err
	}
	// The replica has every earlier write of the key, but need not have applied the commit above.
	read.TimeFloorMs = max(read.TimeFloorMs, floor.UnixMilli())
	return s.newReadResult(ctx, address, read)
}
