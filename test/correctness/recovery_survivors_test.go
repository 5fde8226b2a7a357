package correctness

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
)

// One survivor has silently lost its object rows.
func TestRecoveryDoesNotCopyADivergedSurvivor(t *testing.T) {
	t.Parallel()
	for _, survivorCount := range []int{1, 2, 4} {
		t.Run(fmt.Sprint(survivorCount), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
				time.Sleep(maxLostWrites)
				keys := f.putObjects(0, "photo", 3)
				time.Sleep(maxLostWrites)
				var nodes []int // In the order in which a recovery reads survivors.
				for _, nodeID := range slices.Sorted(slices.Values(f.ListNodeIDs(f.ListNodes()...))) {
					nodes = append(nodes, f.findNodeIndex(nodeID))
				}
				f.WipeIndexDisks(nodes[survivorCount:]...)
				span := indexkey.BucketSpan(f.BucketID)
				rows := replication.Span{Start: rangestate.MakeObjectKey(span.Start), End: rangestate.MakeObjectKey(span.End)}
				requireNoError(t, f.findHost(nodes[0], node.IndexStoreDirectory).InjectRowLoss(rows))
				f.Start(nodes...)
				_, err := f.recoverMetadata()
				if survivorCount == 2 {
					if err == nil || !strings.Contains(err.Error(), "no two") {
						t.Fatalf("the recovery gave error %v, expected a refusal", err)
					}
					f.loseAndRecoverMetadata(nodes[1])
				} else {
					requireNoError(t, err)
				}
				f.requireKeys(nodes[8], keys, nil)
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
			f := newFixture(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
			f.recoverSingleSurvivor(f.ListNodes(), "recover control")
		})
	})
	t.Run("index", func(t *testing.T) {
		t.Parallel()
		synctest.Test(t, func(t *testing.T) {
			f := newFixtureWithIndexNodes(t, release.ChainedLog)
			f.recoverSingleSurvivor(f.listReplicaHolders(node.IndexStoreDirectory), "recover the index")
		})
	})
}

// recoverSingleSurvivor leaves the first of voters with a deletion that the log lacks, and requires a refusal of refusedStep.
func (f *fixture) recoverSingleSurvivor(voters []int, refusedStep string) {
	keys := f.putObjects(0, "photo", 2)
	time.Sleep(maxLostWrites)
	f.failRecoveryExtentWrites() // It keeps the deletion out of the log.
	deleted := f.deleteKeys(keys[:1])
	// Control needs an entry that the log lacks too.
	_, err := callAdmin(f, 0, adminapi.ChangeSettings, adminapi.Settings{Values: map[string]string{"scrub_period": "100h"}})
	requireNoError(f.t, err)
	time.Sleep(time.Second)
	f.Kill(voters[0])
	f.WipeIndexDisks(voters[1:]...)
	f.Start(voters...)
	for _, filesystem := range f.listDrives() {
		filesystem.InjectErrors(nil)
	}
	if _, err := f.recoverMetadata(); !errors.Is(err, recovery.ErrSingleSurvivor) || !strings.HasPrefix(err.Error(), refusedStep) {
		f.t.Fatalf("the recovery gave error %v, expected %s: %v", err, refusedStep, recovery.ErrSingleSurvivor)
	}
	client := f.NewRecoveryClient()
	defer client.Close()
	client.TrustsSingleSurvivor = true
	_, err = client.Recover(f.t.Context())
	requireNoError(f.t, err)
	f.requireKeys(1, keys[1:], deleted)
}
