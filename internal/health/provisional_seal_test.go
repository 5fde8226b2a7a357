package health

import (
	"testing"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/erasure"
)

func TestSiteThatProvisionalSealAwaitsIsRemovableOnlyIfOthersDecode(t *testing.T) {
	site := []uint32{3, 6, 9, 12, 15}
	sealWithout := func(slots ...int) func(*model) {
		return func(m *model) {
			m.markDown(site...)
			m.class.State = clusterpb.Extent_OPEN
			m.class.HasProvisionalSeal = true
			m.class.SetMissingSlots(erasure.AllSlots(12).InSite(2).Union(erasure.SlotSetOf(slots...)))
		}
	}
	runGuardCases(t, (*Snapshot).ListDataLossRisks, []guardCase{
		{"six other shards", sealWithout(0, 1), site, ""},
		{"five other shards", sealWithout(0, 1, 3), site, "objects that cannot be read"},
	})
}
