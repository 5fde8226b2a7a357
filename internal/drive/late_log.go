package drive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"strconv"

	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/drive/drivepb"
	"github.com/tristore/tristore/internal/rpc"
)

// A log that has stalled ends like one whose groups have stopped, so an empty file records that a change log was late. It
// needs neither a free block nor control, whose absence are the usual causes of a stall.

var recordLateLogMethod = rpc.NewMethod[drivepb.LateLog, rpc.Empty](430, "drive.RecordLateLog", rpc.IndexNodes|rpc.ControlNodes)

var lateLogPattern = regexp.MustCompile(`^late\.([a-z]{1,16})\.([1-9][0-9]*)$`)

func formatLateLogName(late *drivepb.LateLog) string {
	return fmt.Sprintf("late.%s.%d", late.Store, late.ChangeMs)
}

// RecordLateLog succeeds once one drive of nodeID has the record. It needs release.LateLogRecords, and works without control.
func (c *Client) RecordLateLog(ctx context.Context, nodeID uint32, late *drivepb.LateLog) error {
	_, err := recordLateLogMethod.Call(ctx, c.transport, nodeID, rpc.LaneMetadata, late)
	return err
}

func (a *recoveryAccess) recordLateLog(ctx context.Context, late *drivepb.LateLog) (*rpc.Empty, error) {
	if !lateLogPattern.MatchString(formatLateLogName(late)) {
		return nil, fmt.Errorf("%w: store %q and change_ms %d, expected a lowercase word and a positive time", ErrInvalidRequest, late.Store, late.ChangeMs)
	}
	for _, filesystem := range a.listResponsiveDirectories(ctx) {
		if loaded, _, err := loadSuperblock(filesystem); err == nil && loaded.clusterID == late.ClusterId && createLateLog(filesystem, late) == nil {
			return &rpc.Empty{}, nil
		}
	}
	return nil, fmt.Errorf("%w: no drive of cluster %016x has stored the record", ErrUnavailable, late.ClusterId)
}

// createLateLog removes the earlier records of the store once late is durable.
func createLateLog(filesystem drivefs.FS, late *drivepb.LateLog) error {
	file, err := filesystem.Open(formatLateLogName(late), drivefs.ModeCreate)
	if err != nil {
		return err
	}
	if err := errors.Join(file.Sync(), file.Close(), filesystem.SyncDirectory(".")); err != nil {
		return err
	}
	stored, err := listLateLogs(filesystem)
	for _, other := range stored {
		if other.Store != late.Store || other.ChangeMs >= late.ChangeMs {
			continue
		}
		if removeErr := filesystem.Remove(formatLateLogName(other)); !errors.Is(removeErr, fs.ErrNotExist) {
			err = errors.Join(err, removeErr)
		}
	}
	return err
}

func listLateLogs(filesystem drivefs.FS) (stored []*drivepb.LateLog, err error) {
	names, err := filesystem.ListNames(".")
	for _, name := range names {
		if match := lateLogPattern.FindStringSubmatch(name); match != nil {
			if changeMs, err := strconv.ParseInt(match[2], 10, 64); err == nil {
				stored = append(stored, &drivepb.LateLog{Store: match[1], ChangeMs: changeMs})
			}
		}
	}
	return stored, err
}
