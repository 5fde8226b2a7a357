package object

import (
	"context"
	"time"

	"github.com/tristore/tristore/internal/index/indexpb"
)

const (
	// maxProvisionalReadCount bounds the reads of a key that is overwritten so often that its time is always provisional.
	maxProvisionalReadCount = 8
	confirmationTimeout     = 2 * time.Second
)

// readConfirmedRow reads address again while row has a provisional time, so that clients see one Last-Modified per
// version. If the writer has not confirmed the time by the second read, it may have failed, and this call confirms it.
func (s *Store) readConfirmedRow(ctx context.Context, address Address, row *indexpb.Object) (*indexpb.Object, error) {
	var previous *indexpb.Object
	for readCount := 1; row.HasProvisionalTime && readCount < maxProvisionalReadCount; readCount++ {
		if previous != nil && previous.Version().EqualVT(row.Version()) && s.confirmTime(ctx, address, row) != nil {
			break // A read does not depend on a write.
		}
		next, err := s.config.Index.GetVersion(ctx, address.toKey(), address.toSelector())
		if err != nil {
			return nil, err
		}
		previous, row = row, next
	}
	return row, nil
}

func (s *Store) confirmTime(ctx context.Context, address Address, row *indexpb.Object) error {
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	now, err := s.config.WaitForTime(ctx)
	if err != nil {
		return err
	}
	_, err = s.config.Index.ConfirmTime(ctx, address.toKey(), s.config.Source.Map().Header.Epoch, row, now.UnixMilli())
	return err
}
