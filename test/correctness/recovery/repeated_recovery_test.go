package recovery

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/maintenance/backup"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/recovery"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// builderHook passes the names of the nodes that are about to restore the index to onRestore.
type builderHook struct{ onRestore func(nodeNames []string) }

func (h *builderHook) Write(line []byte) (int, error) {
	if _, names, found := strings.Cut(string(line), "restoring the index rows on "); found {
		h.onRestore(strings.Split(strings.TrimSpace(names), ", "))
	}
	return len(line), nil
}

// Two nodes restore one range each, and one of them crashes. The log of the idle range ends earlier.
func TestRepeatedRecoveryIncludesThePointOfTheInterruptedRun(t *testing.T) {
	t.Parallel()
	for builderIndex := range 2 {
		t.Run(fmt.Sprint("builderIndex=", builderIndex), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				hook := &builderHook{}
				f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2, Log: hook})
				f.SplitAt("m")
				fixture.RequireNoError(t, backup.RequestCheckpoints(t.Context(), f.Node(0).Control))
				time.Sleep(time.Minute)
				keys := f.PutObjects(0, "a", 1)
				time.Sleep(fixture.MaxLostWrites)
				keys = append(keys, f.PutObjects(0, "z", 1)...)
				time.Sleep(fixture.MaxLostWrites)
				f.WipeIndexDisks(f.ListNodes()...)
				f.Start(f.ListNodes()...)
				var crashedIndex int
				hook.onRestore = func(nodeNames []string) {
					crashedIndex = slices.IndexFunc(f.Config.Nodes, func(member config.Node) bool { return member.Name == nodeNames[builderIndex] })
					f.Crash(crashedIndex)
				}
				first, err := f.RecoverMetadata()
				if err == nil || first.Index == nil || first.Index.GroupCount != 1 {
					t.Fatalf("the first run restored %+v with error %v, expected one range and an error", first.Index, err)
				}
				hook.onRestore = func([]string) {}
				f.Start(crashedIndex)
				second, err := f.RecoverMetadata()
				fixture.RequireNoError(t, err)
				third, err := f.RecoverMetadata()
				fixture.RequireNoError(t, err)
				for _, point := range []time.Time{second.Index.Point, second.IndexPoint, third.IndexPoint} {
					if point.IsZero() || point.After(first.Index.Point) {
						t.Errorf("the recovery point is %v, expected at most that of the first run, %v", point, first.Index.Point)
					}
				}
				if !second.MayOmitGaps || !third.MayOmitGaps {
					t.Errorf("MayOmitGaps is %v and then %v, expected true", second.MayOmitGaps, third.MayOmitGaps)
				}
				releaseAndConverge(f)
				f.RequireKeys(0, keys, nil)
				if f.Node(0).Control.Map().Header.MayHaveLogGaps {
					t.Error("MayHaveLogGaps is set after the release")
				}
			})
		})
	}
}

func TestRepeatedRecoveryWarnsOfNoGapAfterACompleteRun(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		f.PutObjects(0, "photo", 1)
		time.Sleep(fixture.MaxLostWrites)
		first := f.LoseAndRecoverMetadata(f.ListNodes()...)
		second, err := f.RecoverMetadata()
		if err != nil || first.MayOmitGaps || second.MayOmitGaps || !second.IndexPoint.Equal(first.Index.Point) {
			t.Errorf("the runs gave %+v, and %+v with error %v; expected the same point and no warning", first, second, err)
		}
	})
}

// No replica of the first run survives, so only its checkpoints show that it has restored the index.
func TestRecoveryAfterASecondLossIncludesThePointOfTheFirstRun(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		f.PutObjects(0, "photo", 1)
		time.Sleep(fixture.MaxLostWrites)
		first := f.LoseAndRecoverMetadata(f.ListNodes()...)
		time.Sleep(time.Minute)
		second := f.LoseAndRecoverMetadata(f.ListNodes()...)
		if second.IndexPoint.IsZero() || second.IndexPoint.After(first.IndexPoint) {
			t.Errorf("the recovery point is %v, expected at most that of the first run, %v", second.IndexPoint, first.IndexPoint)
		}
	})
}

// The log lacks a deletion in one range, which is refused. The first run restores the other one.
func TestRepeatedRecoveryWarnsOfNoGapAfterARefusal(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.NewWithRoles(t, fixture.RolesWithoutIndex, fixture.RolesWithoutIndex, fixture.RolesWithoutIndex, fixture.IndexRole, fixture.IndexRole, fixture.IndexRole)
		f.SplitAt("m")
		time.Sleep(2 * fixture.MaxLostWrites)
		writeTime := time.Now()
		keys := slices.Concat(f.PutObjects(0, "a", 1), f.PutObjects(0, "z", 1))
		time.Sleep(fixture.MaxLostWrites)
		f.FailRecoveryExtentWrites() // It keeps the deletion out of the log.
		deleted := f.DeleteKeys(keys[:1])
		time.Sleep(2 * backup.LogInterval) // Every run then attempts to log it.
		voters := f.ListReplicaHolders(node.IndexStoreDirectory)
		f.Kill(voters[0])
		f.WipeIndexDisks(voters[1:]...)
		f.Start(voters...)
		for _, filesystem := range f.ListDrives() {
			filesystem.InjectErrors(nil)
		}
		if first, err := f.RecoverMetadata(); !errors.Is(err, recovery.ErrSingleSurvivor) || first.Index == nil || first.Index.GroupCount != 1 {
			t.Fatalf("the first run restored %+v with error %v, expected one range and ErrSingleSurvivor", first.Index, err)
		}
		client := f.NewRecoveryClient()
		defer client.Close()
		client.TrustsSingleSurvivor = true
		second, err := client.Recover(t.Context())
		if err != nil || second.MayOmitGaps || second.IndexPoint.Before(writeTime) {
			t.Errorf("the second run gave %+v with error %v, expected no warning and a point from %v on", second, err, writeTime)
		}
		f.RequireKeys(1, keys[1:], deleted)
	})
}
