package correctness

import (
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/testcluster"
)

// An extent that the listing misses would get no row, and its files would be deleted although the index refers to them.
func TestRecoveryOfControlFailsIfNewerExtentsCannotBeListed(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const earlierListingCount = 2 // For the catalog, and for the log.
		f := newFixture(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		keys := f.putObjects(0, "photo", 1)
		time.Sleep(maxLostWrites)
		f.WipeIndexDisks(f.ListNodes()...)
		f.Start(f.ListNodes()...)
		for _, nodeIndex := range f.ListNodes() {
			for _, filesystem := range f.Disks(nodeIndex).Drives {
				var listingCount atomic.Int32
				filesystem.InjectErrors(func(_ drivefs.Operation, name string) error {
					if name == "shards" && listingCount.Add(1) == earlierListingCount+1 {
						return syscall.EMFILE
					}
					return nil
				})
			}
		}
		if report, err := f.recoverMetadata(); err == nil {
			t.Fatalf("the recovery gave %+v, expected an error", report)
		}
		_, err := f.recoverMetadata()
		requireNoError(t, err)
		f.requireKeys(0, keys, nil)
	})
}
