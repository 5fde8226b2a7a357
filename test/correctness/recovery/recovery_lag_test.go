package recovery

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// In both cases, a deletion is only on the replicas of its range, and control keeps its quorum.
func TestStatusReportsTheAgeOfUnarchivedChanges(t *testing.T) {
	t.Parallel()
	const gatewayIndex = 0
	for name, injectFault := range map[string]func(f *fixture.Fixture, voters []int){
		"control has marked the leader down": func(f *fixture.Fixture, voters []int) {
			f.Network.Partition(f.ListNodeIDs(voters...), f.ListNodeIDs(f.ListReplicaHolders(node.ControlStoreDirectory)...))
		},
		"the range has no leader": func(f *fixture.Fixture, voters []int) { f.Kill(voters[:5]...) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixtureWithSeparateIndex(t)
				_, deletionTime := f.DeleteWithStalledLog()
				time.Sleep(time.Second)
				injectFault(f, f.ListReplicaHolders(node.IndexStoreDirectory))
				time.Sleep(3 * fixture.MaxLostWrites)
				expectedAge := time.Since(deletionTime) - time.Second
				status, err := fixture.CallAdmin(f, gatewayIndex, adminapi.GetStatus, adminapi.Empty{})
				if err != nil || status.Recovery.PointAgeSeconds < expectedAge.Seconds() {
					t.Errorf("the recovery status is %+v with error %v, expected an age of at least %v", status.Recovery, err, expectedAge)
				}
			})
		})
	}
}

// The leader can allocate no extent for its log, but keeps its quorum and its clients.
func TestLogContinuesIfTheLeaderDoesNotReachControl(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixtureWithSeparateIndex(t)
		time.Sleep(fixture.MaxLostWrites)
		leaderIndex, _ := f.FindLeader(node.IndexStoreDirectory)
		f.Network.Partition(f.ListNodeIDs(leaderIndex), f.ListNodeIDs(f.ListReplicaHolders(node.ControlStoreDirectory)...))
		time.Sleep(time.Minute)
		keys := f.PutObjects(0, "photo", 2)
		time.Sleep(fixture.MaxLostWrites)
		f.Crash(f.ListNodes()...)
		f.Network.Heal()
		f.LoseAndRecoverMetadata(f.ListNodes()...)
		f.RequireKeys(0, keys, nil)
	})
}

// newFixtureWithSeparateIndex returns a cluster whose first nodes are only gateways, and whose index nodes have no other role.
func newFixtureWithSeparateIndex(t *testing.T) *fixture.Fixture {
	controlRoles := []config.Role{config.RoleControl, config.RoleStorage}
	indexRoles := []config.Role{config.RoleIndex}
	return fixture.NewWithRoles(t, []config.Role{config.RoleGateway}, controlRoles, controlRoles, controlRoles, indexRoles, indexRoles, indexRoles)
}

func TestStoreWithoutAMapReceivesNoRangeInAnOutageOfControl(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixtureWithSeparateIndex(t)
		time.Sleep(fixture.MaxLostWrites)
		leaderIndex, _ := f.FindLeader(node.IndexStoreDirectory)
		followers := slices.DeleteFunc(f.ListReplicaHolders(node.IndexStoreDirectory), func(nodeIndex int) bool { return nodeIndex == leaderIndex })
		f.Kill(f.ListReplicaHolders(node.ControlStoreDirectory)[:5]...)
		f.Kill(followers[0])
		f.Start(followers[0])
		time.Sleep(time.Minute)
		if actualIndex, _ := f.FindLeader(node.IndexStoreDirectory); actualIndex != leaderIndex {
			t.Errorf("node %d leads, expected node %d; node %d has restarted", actualIndex, leaderIndex, followers[0])
		}
	})
}
