package object

import (
	"context"
	"fmt"
	"time"

	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
)

const (
	// maxProvisionalReadCount bounds the reads of a key whose successive objects all have provisional times of different seconds.
	maxProvisionalReadCount = 16
	confirmationTimeout     = 2 * time.Second
)

// readConfirmedRow reads address again while row has a provisional time, so that clients see one Last-Modified per
// version. If the writer has not confirmed the time by the second read, it may have failed, and this call confirms it.
func (s *Store) readConfirmedRow(ctx context.Context, address Address, row *indexpb.Object) (*indexpb.Object, error) {
	for readCount := 1; row.HasProvisionalTime; readCount++ {
		if readCount == maxProvisionalReadCount {
			return nil, fmt.Errorf("%w: %d reads found provisional modification times", index.ErrOverloaded, readCount)
		}
		next, err := s.config.Index.GetVersion(ctx, address.toKey(), address.toSelector())
		if err != nil {
			return nil, err
		}
		if next.HasProvisionalTime && next.ModifiedMs/1000 == row.ModifiedMs/1000 {
			if !next.IsSameWrite(row) {
				return row, nil // It was replaced while the time floor was in its second, so no confirmation has moved its time.
			}
			finalMs, err := s.confirmTime(ctx, address, next)
			if err != nil {
				return next, nil //nolint:nilerr // A read does not depend on a write.
			}
			if finalMs != 0 {
				next.ModifiedMs, next.HasProvisionalTime = finalMs, false
			}
		}
		row = next
	}
	return row, nil
}

func (s *Store) confirmTime(ctx context.Context, address Address, row *indexpb.Object) (finalMs int64, err error) {
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	now, err := s.config.WaitForTime(ctx)
	if err != nil {
		return 0, err
	}
	return s.config.Index.ConfirmTime(ctx, address.toKey(), s.config.Source.Map().Header.Epoch, row, now.UnixMilli())
}
