package repair

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

// The failure count selects the slot of the next task.
func TestReportedSlotGetsOneMorePassBeforeOtherSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, row := newDispatcher(nil), &clusterpb.Extent{Id: 1}
		d.rows = map[uint64]*clusterpb.Extent{row.Id: row}
		for passIndex := range 20 {
			d.finishTask(t.Context(), taskResult{&task{row: row}, row, errDamageReported})
			failed := d.failures[row.Id]
			if expected := (passIndex + 1) / 2; failed.count != expected {
				t.Fatalf("pass %d: failure count %d, expected %d", passIndex, failed.count, expected)
			}
			if delay := time.Until(failed.retryTime); passIndex%2 == 0 && delay > 5*time.Second {
				t.Fatalf("pass %d is repeated after %v, expected at most 5s", passIndex, delay)
			}
		}
	})
}
