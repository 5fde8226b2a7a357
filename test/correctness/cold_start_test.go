package correctness

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/testcluster"
)

// restartDuration suffices for a restart that needs no operator.
const restartDuration = 15 * time.Second

func (f *fixture) requireUnaidedService(keys []string) {
	f.t.Helper()
	time.Sleep(restartDuration)
	if result := f.readObjects(0, keys); result.IntactCount != len(keys) {
		f.t.Fatalf("reads of %d keys: %+v", len(keys), result)
	}
}

// requireWaitForAttestation requires that reads fail until the one command that health names, which is for expected.
func (f *fixture) requireWaitForAttestation(expected []int, keys []string) {
	f.t.Helper()
	time.Sleep(restartDuration)
	if result := f.readObjects(0, keys[:1]); result.ErrorCount == 0 {
		f.t.Fatalf("the read before the attestation gave %+v, expected an error", result)
	}
	if attested := f.FollowAttestationRemedy(); !slices.Equal(attested, slices.Sorted(slices.Values(expected))) {
		f.t.Fatalf("health named the nodes %v, expected %v", attested, expected)
	}
	f.requireUnaidedService(keys)
}

func TestColdStartsAndRestartsWithoutASite(t *testing.T) {
	for _, version := range []release.Version{release.Baseline, release.Release050} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := newFixtureAtVersion(t, version)
				keys := f.putObjects(0, "photo", 3)
				f.Crash(f.ListNodes()...)
				f.Start(f.ListNodes()...)
				f.requireUnaidedService(keys)
				if actual := f.Node(0).Control.Map().Header.ClusterVersion; actual != uint32(version) {
					t.Fatalf("the cluster version is %d, expected %d", actual, version)
				}

				survivors := slices.Concat(f.ListSite(0), f.ListSite(1))
				f.Crash(f.ListNodes()...)
				f.Start(survivors...)
				f.requireWaitForAttestation(survivors, keys) // No node has a cluster map.

				f.Crash(f.ListSite(1)[:2]...)
				f.Start(f.ListSite(1)[:2]...)
				f.requireUnaidedService(keys)

				f.Crash(f.ListSite(1)...)
				f.Start(f.ListSite(1)...)
				f.requireWaitForAttestation(f.ListSite(1), keys)
			})
		})
	}
}

// The nodes with a control store answer the status request, and those with only an index store must be named too.
func TestOneAttestationRestoresControlAndIndexOnSeparateNodes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixtureWithRoles(t, rolesWithoutIndex, rolesWithoutIndex, rolesWithoutIndex, indexRole, indexRole, indexRole)
		keys := f.putObjects(0, "photo", 3)
		survivors := slices.Concat(f.ListSite(0), f.ListSite(1))
		f.Crash(f.ListNodes()...)
		f.Start(survivors...)
		f.requireWaitForAttestation(survivors, keys)
	})
}

// The restarted voters are never silent for long enough to depose the leaders, but do not follow them.
func TestHealthNamesAnAttestationWhileALeaderRemains(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		keys := f.putObjects(0, "photo", 3)
		f.Crash(append(f.ListSite(2), f.ListSite(1)[2])...)
		f.requireUnaidedService(keys)
		controlLeader, _ := f.findLeader(node.ControlStoreDirectory)
		indexLeader, _ := f.findLeader(node.IndexStoreDirectory)
		followers := slices.DeleteFunc(append(f.ListSite(0)[1:], f.ListSite(1)[:2]...), func(nodeIndex int) bool {
			return nodeIndex == controlLeader || nodeIndex == indexLeader
		})
		f.Crash(followers[:2]...) // Each is a witness of the other.
		f.Start(followers[:2]...)
		f.requireWaitForAttestation(followers[:2], keys)
	})
}
