package recovery

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

func TestClusterCreatedWithAHeldVersionIsRecoverable(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2, Settings: map[string]string{"hold_cluster_version": "true"}})
		keys := f.PutObjects(0, "photo", 2)
		time.Sleep(fixture.MaxLostWrites)
		f.LoseAndRecoverMetadata(f.ListNodes()...)
		f.RequireKeys(0, keys, nil)
	})
}
