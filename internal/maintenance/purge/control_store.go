package purge

import (
	"context"
	"errors"
	"fmt"

	"github.com/tristore/tristore/internal/control"
	"github.com/tristore/tristore/internal/control/state"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/timing"
)

// readControlIndexes returns the applied index of the store's control replica, if that has mapVersion. The result is
// empty if the store has no verified replica. Host.Purge refuses any other.
func readControlIndexes(ctx context.Context, host *replication.Host, mapVersion uint64) (map[uint64]uint64, error) {
	if !timing.Sleep(ctx, followerApplyDelay) {
		return nil, ctx.Err()
	}
	view, err := host.ReadLocal(control.GroupID)
	if errors.Is(err, replication.ErrGroupNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	defer view.Close()
	appliedVersion, err := state.ReadMapVersion(view)
	if err != nil {
		return nil, err
	}
	if appliedVersion < mapVersion {
		return nil, fmt.Errorf("the replica has map version %d, expected %d", appliedVersion, mapVersion)
	}
	position, err := view.LoadAppliedPosition()
	return map[uint64]uint64{control.GroupID: position.GetIndex()}, err
}
