package extent_test

import (
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/extent/extenttest"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/extent/packer"
)

func TestPackerCountsDamageThatIsRecordedAfterVerification(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		output, err := packer.New(f.addClientNode(2000), 2000).Open(t.Context(), cluster.AllocationRequest{RepackWidth: 12})
		extenttest.RequireNoError(t, err)
		defer output.Close(t.Context())
		extenttest.RequireNoError(t, output.AppendStripe(t.Context(), []format.Record{f.makeRecord(1000)}))
		extenttest.RequireNoError(t, output.Seal(t.Context()))
		var extentID uint64
		extenttest.RequireNoError(t, output.Verify(t.Context(), func(entry format.RecordEntry, _ []byte) error {
			extentID = entry.Locator.ExtentId
			return nil
		}))
		prepareWithout := func(slots ...int) error {
			f.setMissingSlots(extentID, slots...)
			time.Sleep(2 * time.Second)
			_, err := output.PrepareCommit(t.Context())
			return err
		}
		extenttest.RequireNoError(t, prepareWithout(0))
		extenttest.RequireError(t, prepareWithout(0, 1), extent.ErrUnavailable)
		extenttest.RequireNoError(t, prepareWithout())

		defer f.table.Pause()()
		time.Sleep(2 * time.Second)
		if _, err := output.PrepareCommit(t.Context()); err == nil {
			t.Error("PrepareCommit succeeded without the extent's row")
		}
	})
}
