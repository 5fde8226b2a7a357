package replicas

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// restartDuration suffices for a restart that needs no operator.
const restartDuration = 15 * time.Second

func requireUnaidedService(f *fixture.Fixture, keys []string) {
	f.T.Helper()
	time.Sleep(restartDuration)
	if result := f.ReadObjects(0, keys); result.IntactCount != len(keys) {
		f.T.Fatalf("reads of %d keys: %+v", len(keys), result)
	}
}

// requireWaitForAttestation requires that reads fail until the one command that health names, which is for expected.
func requireWaitForAttestation(f *fixture.Fixture, expected []int, keys []string) {
	f.T.Helper()
	time.Sleep(restartDuration)
	if result := f.ReadObjects(0, keys[:1]); result.ErrorCount == 0 {
		f.T.Fatalf("the read before the attestation gave %+v, expected an error", result)
	}
	if attested := f.FollowAttestationRemedy(); !slices.Equal(attested, slices.Sorted(slices.Values(expected))) {
		f.T.Fatalf("health named the nodes %v, expected %v", attested, expected)
	}
	requireUnaidedService(f, keys)
}

func TestColdStartsAndRestartsWithoutASite(t *testing.T) {
	for _, version := range []release.Version{release.Baseline, release.Release050} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := fixture.NewAtVersion(t, version)
				keys := f.PutObjects(0, "photo", 3)
				f.Crash(f.ListNodes()...)
				f.Start(f.ListNodes()...)
				requireUnaidedService(f, keys)
				if actual := f.Node(0).Control.Map().Header.ClusterVersion; actual != uint32(version) {
					t.Fatalf("the cluster version is %d, expected %d", actual, version)
				}

				survivors := slices.Concat(f.ListSite(0), f.ListSite(1))
				f.Crash(f.ListNodes()...)
				f.Start(survivors...)
				requireWaitForAttestation(f, survivors, keys) // No node has a cluster map.

				f.Crash(f.ListSite(1)[:2]...)
				f.Start(f.ListSite(1)[:2]...)
				requireUnaidedService(f, keys)

				f.Crash(f.ListSite(1)...)
				f.Start(f.ListSite(1)...)
				requireWaitForAttestation(f, f.ListSite(1), keys)
			})
		})
	}
}

// The nodes with a control store answer the status request, and those with only an index store must be named too.
func TestOneAttestationRestoresControlAndIndexOnSeparateNodes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.NewWithRoles(t, fixture.RolesWithoutIndex, fixture.RolesWithoutIndex, fixture.RolesWithoutIndex, fixture.IndexRole, fixture.IndexRole, fixture.IndexRole)
		keys := f.PutObjects(0, "photo", 3)
		survivors := slices.Concat(f.ListSite(0), f.ListSite(1))
		f.Crash(f.ListNodes()...)
		f.Start(survivors...)
		requireWaitForAttestation(f, survivors, keys)
	})
}

// The restarted voters are never silent for long enough to depose the leaders, but do not follow them.
func TestHealthNamesAnAttestationWhileALeaderRemains(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		keys := f.PutObjects(0, "photo", 3)
		f.Crash(append(f.ListSite(2), f.ListSite(1)[2])...)
		requireUnaidedService(f, keys)
		controlLeader, _ := f.FindLeader(node.ControlStoreDirectory)
		indexLeader, _ := f.FindLeader(node.IndexStoreDirectory)
		followers := slices.DeleteFunc(append(f.ListSite(0)[1:], f.ListSite(1)[:2]...), func(nodeIndex int) bool {
			return nodeIndex == controlLeader || nodeIndex == indexLeader
		})
		f.Crash(followers[:2]...) // Each is a witness of the other.
		f.Start(followers[:2]...)
		requireWaitForAttestation(f, followers[:2], keys)
	})
}
