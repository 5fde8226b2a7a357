package replicas

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// Site 2 is down. Site 0 is then restored from snapshots of its machines, and starts together with site 2
// while site 1, which has every acknowledged row, is stopped.
func TestRolledBackSiteLosesNoObject(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1})
		f.Kill(f.ListSite(2)...)
		time.Sleep(15 * time.Second)
		snapshots := map[int]testcluster.Disks{}
		for _, nodeIndex := range f.ListSite(0) {
			snapshots[nodeIndex] = f.CopyDisks(nodeIndex)
		}
		keys := f.PutObjects(1, "photo", 10)
		f.Kill(f.ListNodes()...)
		time.Sleep(5 * time.Second)
		for nodeIndex, disks := range snapshots {
			f.ReplaceDisks(nodeIndex, disks)
		}
		f.Start(append(f.ListSite(0), f.ListSite(2)...)...)
		time.Sleep(20 * time.Second)
		if result := f.ReadObjects(0, keys); result.NoSuchKeyCount > 0 {
			t.Errorf("without site 1: %+v", result)
		}
	})
}

// requireWaitAndRecovery starts firstIndexes, which lack keys and must not deny them, and then all nodes.
func requireWaitAndRecovery(f *fixture.Fixture, firstIndexes []int, keys []string) {
	f.Start(firstIndexes...)
	time.Sleep(20 * time.Second)
	if result := f.ReadObjects(firstIndexes[0], keys[:1]); result.ErrorCount == 0 {
		f.T.Errorf("without the intact voters: %+v", result)
	}
	f.Start(f.ListNodes()...)
	f.WaitUntilReadable(keys)
	f.WaitUntilHealthy()
}

func TestRestoredVotersWaitAndRecover(t *testing.T) {
	t.Parallel()
	for name, chooseNodes := range map[string]func(f *fixture.Fixture) (absent, restored []int){
		"one site": func(f *fixture.Fixture) (absent, restored []int) { return f.ListSite(2), f.ListSite(0) },
		"two of five voters": func(f *fixture.Fixture) (absent, restored []int) {
			return append(f.ListSite(2), f.ListSite(1)[2]), []int{f.ListSite(0)[0], f.ListSite(1)[0]}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
				absent, restored := chooseNodes(f)
				f.Kill(absent...)
				time.Sleep(15 * time.Second)
				copies := f.CopyNodeDisks(restored...)
				keys := f.PutObjects(0, "photo", 10)
				f.CrashAndRestore(copies)
				requireWaitAndRecovery(f, slices.Concat(restored, absent), keys)
			})
		})
	}
}

// The copies are taken at the instant at which site 2 fails, so no peer that runs can contradict them.
func TestDataDrivesWitnessRestoredIndexDirectories(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1})
		f.Crash(f.ListSite(2)...)
		copies := f.CopyNodeDisks(f.ListSite(0)...)
		for nodeIndex, disks := range copies {
			copies[nodeIndex] = testcluster.Disks{Index: disks.Index}
		}
		time.Sleep(15 * time.Second)
		keys := f.PutObjects(0, "photo", 10)
		f.CrashAndRestore(copies)
		f.Start(0)
		time.Sleep(5 * time.Second)
		if err := f.TryAttest(0); err == nil || !strings.Contains(err.Error(), "rolled back") {
			t.Fatalf("the attestation of a restored node gave error %v, expected that its stores are rolled back", err)
		}
		requireWaitAndRecovery(f, slices.Concat(f.ListSite(0), f.ListSite(2)), keys)
	})
}

func TestRepeatedPowerLossesWithoutOneMachineNeedNoOperator(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1})
		keys := f.PutObjects(0, "photo", 10)
		for _, uptime := range []time.Duration{50 * time.Millisecond, 800 * time.Millisecond, 5 * time.Second, 0} {
			f.Crash(f.ListNodes()...)
			f.Start(slices.Delete(f.ListNodes(), 1, 2)...)
			time.Sleep(uptime)
		}
		f.WaitUntilReadable(keys)
	})
}

// Site 0 is restored with its data drives, from copies that are taken at the instant at which site 2 fails.
func TestUnwitnessedRestoreSuspendsDeletionsUntilResolved(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1})
		keys := f.PutObjects(0, "kept", 10)
		time.Sleep(5 * time.Second)
		f.Crash(f.ListSite(2)...)
		copies := f.CopyNodeDisks(f.ListSite(0)...)
		time.Sleep(15 * time.Second)
		f.PutObjects(0, "lost", 10)
		f.CrashAndRestore(copies)
		f.Start(slices.Concat(f.ListSite(0), f.ListSite(2))...)
		f.FollowAttestationRemedy() // The attestation is false.
		f.WaitUntilReadable(keys)

		intact := f.ListSite(1)
		f.Start(intact...)
		f.WaitForCriticalFinding("REPLICA_CONTRADICTED")
		f.WaitForCriticalFinding("DELETIONS_SUSPENDED")

		f.Crash(f.ListNodes()...)
		f.Start(slices.Concat(f.ListSite(0), f.ListSite(2))...)
		f.FollowAttestationRemedy()
		time.Sleep(20 * time.Second)
		f.WaitForCriticalFinding("DELETIONS_SUSPENDED")

		for _, nodeIndex := range intact {
			f.ReplaceDisks(nodeIndex, testcluster.Disks{Index: f.NewEmptyDisks(nodeIndex).Index})
		}
		f.Start(intact...)
		f.WaitUntilHealthy()
		f.WaitUntilReadable(keys)
	})
}

// Site 0 is restored with its data drives, from copies that are taken at the instant at which site 2 fails.
func TestUnwitnessedRestoreDeniesNoObject(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		time.Sleep(5 * time.Second)
		f.Crash(f.ListSite(2)...)
		copies := f.CopyNodeDisks(f.ListSite(0)...)
		time.Sleep(15 * time.Second)
		keys := f.PutObjects(0, "photo", 10)
		f.CrashAndRestore(copies)
		requireWaitAndRecovery(f, slices.Concat(f.ListSite(0), f.ListSite(2)), keys)
	})
}
