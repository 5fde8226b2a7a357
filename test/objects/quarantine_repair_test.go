package objects

import (
	"errors"
	"fmt"
	"testing"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
)

func TestQuarantinedExtentIsRebuilt(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		f.putObject("key", generateBytes(1, 100_000))
		locator, member := f.getFirstLocator("key"), f.Node(0)
		f.deleteObject("key")
		f.WaitUntil(func() error {
			row, err := member.Control.GetExtent(t.Context(), locator.ExtentId)
			if err == nil && row.State != clusterpb.Extent_QUARANTINED {
				return fmt.Errorf("the state is %v, expected QUARANTINED", row.State)
			}
			return err
		})
		shard := drive.LocateShard(member.Control.Map(), locator.ExtentId, 1)
		requireError(t, member.Drives.Delete(t.Context(), shard), nil)
		f.WaitUntil(func() error {
			states, err := member.Drives.Verify(t.Context(), drive.ClassClient, shard, 0, locator.UnitBlockCount)
			return errors.Join(err, states.Err(0))
		})
	}, "quarantine_period=1h", "scrub_period=20s")
}
