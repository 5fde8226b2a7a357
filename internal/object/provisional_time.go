package object

import (
	"context"
	"fmt"
	"time"

	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
)

const (
	// maxProvisionalReadCount bounds the reads of a key whose successive objects all commit after their seconds.
	maxProvisionalReadCount = 16
	confirmationTimeout     = 2 * time.Second
)

// readConfirmedRow reads address again while row has a provisional time, so that clients see one Last-Modified per
// version. If the writer has not confirmed the time by the second read, it may have failed, and this call confirms it.
func (s *Store) readConfirmedRow(ctx context.Context, address Address, row *indexpb.Object) (*indexpb.Object, error) {
	isReadWithinItsSecond := false
	for readCount := 1; row.HasProvisionalTime; readCount++ {
		if readCount == maxProvisionalReadCount {
			return nil, fmt.Errorf("%w: %d reads found provisional modification times", index.ErrOverloaded, readCount)
		}
		now, timeErr := s.waitForConfirmationTime(ctx)
		next, err := s.config.Index.GetVersion(ctx, address.toKey(), address.toSelector())
		if err != nil || timeErr != nil || !next.HasProvisionalTime {
			return next, err
		}
		isReadWithinItsSecond = isReadWithinItsSecond || now.Unix() == row.ModifiedMs/1000
		switch {
		case next.IsSameWrite(row):
			finalMs, err := s.confirmTime(ctx, address, next, now)
			if err != nil {
				return next, nil //nolint:nilerr // A read does not depend on a write.
			}
			if finalMs != 0 {
				next.ModifiedMs, next.HasProvisionalTime = finalMs, false
			}
		case isReadWithinItsSecond && next.ModifiedMs/1000 == row.ModifiedMs/1000:
			// The commit of row did not stall. It was replaced while the time floor had its second, so nothing has moved its time.
			row.HasProvisionalTime = false
			return row, nil
		default:
			isReadWithinItsSecond = false
		}
		row = next
	}
	return row, nil
}

func (s *Store) waitForConfirmationTime(ctx context.Context) (time.Time, error) {
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	return s.config.WaitForTime(ctx)
}

func (s *Store) confirmTime(ctx context.Context, address Address, row *indexpb.Object, now time.Time) (finalMs int64, err error) {
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	return s.config.Index.ConfirmTime(ctx, address.toKey(), s.config.Source.Map().Header.Epoch, row, now.UnixMilli())
}
