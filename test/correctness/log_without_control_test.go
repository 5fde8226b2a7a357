package correctness

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/test/knownissue"
)

func TestStalledLogIsAFindingWithoutControl(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixtureWithRoles(t, rolesWithoutControl, rolesWithoutControl, rolesWithoutControl, controlRole, controlRole, controlRole)
		keys := f.putObjects(0, "photo", 1)
		time.Sleep(maxLostWrites)
		f.Kill(12, 13, 14, 15, 16, 17)
		time.Sleep(maxLostWrites)
		if actual := f.listFindingIDs(); slices.Contains(actual, "RECOVERY_POINT_OLD") {
			t.Errorf("the findings are %v, expected no RECOVERY_POINT_OLD while the log has an extent", actual)
		}
		f.stallIndexLog()
		f.deleteKeys(keys)
		time.Sleep(2 * maxLostWrites)
		if actual := f.listFindingIDs(); !slices.Contains(actual, "RECOVERY_POINT_OLD") || !slices.Contains(actual, "CONTROL_UNAVAILABLE") {
			t.Errorf("the findings are %v, expected RECOVERY_POINT_OLD and CONTROL_UNAVAILABLE", actual)
		}
	})
}

func TestLogContinuesAfterAChangeOfLeaderWithoutControl(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, knownissue.Issue{Symptom: `reading 1 objects gave \{IntactCount:0 NoSuchKeyCount:1`})
	synctest.Test(t, func(t *testing.T) {
		f := newFixtureWithRoles(t, rolesWithoutControl, rolesWithoutControl, rolesWithoutControl, controlRole, controlRole, controlRole)
		f.putObjects(0, "earlier", 1)
		time.Sleep(maxLostWrites)
		f.Kill(9, 10, 11, 12, 13, 14, 15, 16, 17)
		leaderIndex := slices.IndexFunc(f.ListNodes()[:9], func(nodeIndex int) bool {
			return f.findHost(nodeIndex, node.IndexStoreDirectory).ListReplicas()[0].IsLeader
		})
		f.Kill(leaderIndex)
		time.Sleep(2 * maxLostWrites)
		keys := f.putObjects((leaderIndex+1)%9, "later", 1)
		time.Sleep(2 * maxLostWrites)
		f.loseAndRecoverMetadata(f.ListNodes()...)
		f.requireKeys(0, keys, nil)
	})
}
