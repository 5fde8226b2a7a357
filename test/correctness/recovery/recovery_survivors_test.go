package recovery

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/rangestate"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/recovery"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// One survivor has silently lost its object rows.
func TestRecoveryDoesNotCopyADivergedSurvivor(t *testing.T) {
	t.Parallel()
	for _, survivorCount := range []int{1, 2, 4} {
		t.Run(fmt.Sprint(survivorCount), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
				time.Sleep(fixture.MaxLostWrites)
				keys := f.PutObjects(0, "photo", 3)
				time.Sleep(fixture.MaxLostWrites)
				var nodes []int // In the order in which a recovery reads survivors.
				for _, nodeID := range slices.Sorted(slices.Values(f.ListNodeIDs(f.ListNodes()...))) {
					nodes = append(nodes, f.FindNodeIndex(nodeID))
				}
				f.WipeIndexDisks(nodes[survivorCount:]...)
				span := indexkey.BucketSpan(f.BucketID)
				rows := replication.Span{Start: rangestate.MakeObjectKey(span.Start), End: rangestate.MakeObjectKey(span.End)}
				fixture.RequireNoError(t, f.FindHost(nodes[0], node.IndexStoreDirectory).InjectRowLoss(rows))
				f.Start(nodes...)
				_, err := f.RecoverMetadata()
				if survivorCount == 2 {
					if err == nil || !strings.Contains(err.Error(), "no two") {
						t.Fatalf("the recovery gave error %v, expected a refusal", err)
					}
					f.LoseAndRecoverMetadata(nodes[1])
				} else {
					fixture.RequireNoError(t, err)
				}
				f.RequireKeys(nodes[8], keys, nil)
			})
		})
	}
}

// Control is recovered first, so the refusal for the index needs a control group that keeps its quorum.
func TestRecoveryNeitherDropsNorTrustsTheEntriesOfASingleSurvivor(t *testing.T) {
	t.Parallel()
	t.Run("control", func(t *testing.T) {
		t.Parallel()
		synctest.Test(t, func(t *testing.T) {
			f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
			recoverSingleSurvivor(f, f.ListNodes(), "recover control")
		})
	})
	t.Run("index", func(t *testing.T) {
		t.Parallel()
		synctest.Test(t, func(t *testing.T) {
			f := newFixtureWithIndexNodes(t, release.ChainedLog)
			recoverSingleSurvivor(f, f.ListReplicaHolders(node.IndexStoreDirectory), "recover the index")
		})
	})
}

// recoverSingleSurvivor leaves the first of voters with a deletion that the log lacks, and requires a refusal of refusedStep.
func recoverSingleSurvivor(f *fixture.Fixture, voters []int, refusedStep string) {
	keys := f.PutObjects(0, "photo", 2)
	time.Sleep(fixture.MaxLostWrites)
	f.FailRecoveryExtentWrites() // It keeps the deletion out of the log.
	deleted := f.DeleteKeys(keys[:1])
	// Control needs an entry that the log lacks too.
	_, err := fixture.CallAdmin(f, 0, adminapi.ChangeSettings, adminapi.Settings{Values: map[string]string{"scrub_period": "100h"}})
	fixture.RequireNoError(f.T, err)
	time.Sleep(time.Second)
	f.Kill(voters[0])
	f.WipeIndexDisks(voters[1:]...)
	f.Start(voters...)
	for _, filesystem := range f.ListDrives() {
		filesystem.InjectErrors(nil)
	}
	if _, err := f.RecoverMetadata(); !errors.Is(err, recovery.ErrSingleSurvivor) || !strings.HasPrefix(err.Error(), refusedStep) {
		f.T.Fatalf("the recovery gave error %v, expected %s: %v", err, refusedStep, recovery.ErrSingleSurvivor)
	}
	client := f.NewRecoveryClient()
	defer client.Close()
	client.TrustsSingleSurvivor = true
	_, err = client.Recover(f.T.Context())
	fixture.RequireNoError(f.T, err)
	f.RequireKeys(1, keys[1:], deleted)
}
