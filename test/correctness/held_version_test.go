package correctness

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/testcluster"
)

func TestClusterCreatedWithAHeldVersionIsRecoverable(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2, Settings: map[string]string{"hold_cluster_version": "true"}})
		keys := f.putObjects(0, "photo", 2)
		time.Sleep(maxLostWrites)
		f.loseAndRecoverMetadata(f.ListNodes()...)
		f.requireKeys(0, keys, nil)
	})
}
