package correctness

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/release"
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

func TestHealthReportsAVersionWithoutRecoveryPoints(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixtureAtVersion(t, release.MetadataRecovery-1)
		if actual := f.listFindingIDs(); !slices.Contains(actual, "RECOVERY_POINT_OLD") {
			t.Errorf("the findings are %v, expected RECOVERY_POINT_OLD", actual)
		}
	})
}
