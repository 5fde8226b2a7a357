package reader

import (
	"testing"

	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent/extenttest"
)

func TestHedgesThatLoseAreLimited(t *testing.T) {
	var policy hedgingPolicy
	hedgeCount := 0
	for range 10_000 {
		policy.computeDelay(erasure.SlotSetOf(0), 1, false)
		if policy.takeToken(erasure.SlotSetOf(0)) {
			hedgeCount++
		}
	}
	extenttest.RequireEqual(t, "hedge count", hedgeCount, maxWastedHedges+10_000/readsPerWastedHedge)
}
