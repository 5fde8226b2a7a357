package index_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indextest"
)

func TestSplitBySizeLiesBetweenAccounts(t *testing.T) {
	const maxBytes, accountCount = 256 << 10, 100
	options := indextest.Options{Settings: func(settings *clusterpb.Settings) { settings.RangeMaxBytes = maxBytes }}
	runFixture(t, options, func(f *fixture) {
		random := rand.New(rand.NewPCG(1, 2))
		nextName := func() string {
			return fmt.Sprintf("%016x/%016x%016x.jpg", uint64(random.IntN(accountCount))*0x9e3779b97f4a7c15, random.Uint64(), random.Uint64())
		}
		f.runLoad(nextName, 10_000, 600*time.Millisecond)
		f.WaitUntil("the range has split", func() bool {
			f.put(nextName(), 1)
			return len(f.listRanges()) > 1
		})
		for _, status := range f.listRanges()[1:] {
			if start := status.Route.StartKey; bytes.Contains(indexkey.Name(start), []byte("/")) {
				t.Errorf("the boundary %s has the whole name of an account", indexkey.Format(start))
			}
		}
	})
}
