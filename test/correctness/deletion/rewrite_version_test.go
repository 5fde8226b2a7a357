package deletion

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

func TestExtentsAreRepackedBeforeTheClusterSupportsLeases(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{
			Seed: 1, OmitsMasterKey: true,
			Settings: map[string]string{"extent_max_age": "10s", "epoch_interval": "2s", "collection_interval": "2s", "writer_lease": "6s", "repack_age": "1s"},
			ModifyEnvironment: func(_ int, environment *node.Environment) {
				environment.Versions = release.Range{Oldest: release.Baseline, Newest: release.RewriteLeases - 1}
			},
		})
		keys := f.PutObjects(0, "photo", 10)
		readExtentID := func() uint64 {
			object, err := f.Node(0).Index.Get(t.Context(), index.Key{BucketID: f.BucketID, Name: keys[0]})
			fixture.RequireNoError(t, err)
			return object.Locators[0].ExtentId
		}
		inputID := readExtentID()
		f.WaitUntil(func() error {
			if readExtentID() == inputID {
				return fmt.Errorf("key %q is still in extent %x", keys[0], inputID)
			}
			return nil
		})
		time.Sleep(time.Second)
		f.RequireKeys(0, keys, nil)
	})
}
