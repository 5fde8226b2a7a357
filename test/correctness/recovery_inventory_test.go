package correctness

import (
	"bytes"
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

// logMatcher records whether a log line has contained text.
type logMatcher struct {
	text       string
	hasMatched atomic.Bool
}

func (m *logMatcher) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte(m.text)) {
		m.hasMatched.Store(true)
	}
	return len(line), nil
}

// The checkpoint of the index is empty, so a store that overlooked the log would restore an empty index.
func TestRecoveryFailsIfARestoringStoreCannotListTheLog(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		matcher := &logMatcher{text: "restoring the index rows"}
		f := newFixture(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2, Log: matcher})
		time.Sleep(maxLostWrites)
		keys := f.putObjects(0, "photo", 1)
		time.Sleep(maxLostWrites)
		f.WipeIndexDisks(f.ListNodes()...)
		f.Start(f.ListNodes()...)
		for _, filesystem := range f.listDrives() {
			filesystem.InjectErrors(func(_ drivefs.Operation, name string) error {
				if name == "shards" && matcher.hasMatched.Load() {
					return syscall.EMFILE
				}
				return nil
			})
		}
		if report, err := f.recoverMetadata(); err == nil {
			t.Fatalf("the recovery gave %+v, expected an error", report.Index)
		}
		for _, filesystem := range f.listDrives() {
			filesystem.InjectErrors(nil)
		}
		_, err := f.recoverMetadata()
		requireNoError(t, err)
		f.requireKeys(0, keys, nil)
	})
}
