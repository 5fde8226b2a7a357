package recovery

import (
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/test/correctness/fixture"
)

func moveRangeToCell(f *fixture.Fixture, key string, cellID uint32) {
	for _, nodeIndex := range f.ListNodes() {
		host := f.FindHost(nodeIndex, node.IndexStoreDirectory)
		if status, _ := host.Lookup(indexkey.Encode(f.BucketID, key)); status.IsLeader {
			fixture.RequireNoError(f.T, host.SetCell(f.T.Context(), status.Descriptor, cellID))
			return
		}
	}
	f.T.Fatalf("the range of key %q has no leader", key)
}
