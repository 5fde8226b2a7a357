package correctness

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/rangestate"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/recovery"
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

func TestRecoveryNeitherDropsNorTrustsTheEntriesOfASingleSurvivor(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		keys := f.putObjects(0, "photo", 2)
		time.Sleep(maxLostWrites)
		f.failRecoveryExtentWrites() // It keeps the deletion out of the log.
		deleted := f.deleteKeys(keys[:1])
		time.Sleep(time.Second)
		f.Kill(0)
		f.WipeIndexDisks(f.ListNodes()[1:]...)
		f.Start(f.ListNodes()...)
		for _, filesystem := range f.listDrives() {
			filesystem.InjectErrors(nil)
		}
		if _, err := f.recoverMetadata(); !errors.Is(err, recovery.ErrSingleSurvivor) {
			t.Fatalf("the recovery gave error %v, expected %v", err, recovery.ErrSingleSurvivor)
		}
		client := f.NewRecoveryClient()
		defer client.Close()
		client.TrustsSingleSurvivor = true
		_, err := client.Recover(t.Context())
		requireNoError(t, err)
		f.requireKeys(1, keys[1:], deleted)
	})
}
