package recovery

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// An extent that the listing misses would get no row, and its files would be deleted although the index refers to them.
func TestRecoveryOfControlFailsIfNewerExtentsCannotBeListed(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const earlierListingCount = 2 // For the catalog, and for the log.
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		keys := f.PutObjects(0, "photo", 1)
		time.Sleep(fixture.MaxLostWrites)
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
		if report, err := f.RecoverMetadata(); err == nil {
			t.Fatalf("the recovery gave %+v, expected an error", report)
		}
		_, err := f.RecoverMetadata()
		fixture.RequireNoError(t, err)
		f.RequireKeys(0, keys, nil)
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
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2, Log: matcher})
		time.Sleep(fixture.MaxLostWrites)
		keys := f.PutObjects(0, "photo", 1)
		time.Sleep(fixture.MaxLostWrites)
		f.WipeIndexDisks(f.ListNodes()...)
		f.Start(f.ListNodes()...)
		for _, filesystem := range f.ListDrives() {
			filesystem.InjectErrors(func(_ drivefs.Operation, name string) error {
				if name == "shards" && matcher.hasMatched.Load() {
					return syscall.EMFILE
				}
				return nil
			})
		}
		if report, err := f.RecoverMetadata(); err == nil {
			t.Fatalf("the recovery gave %+v, expected an error", report.Index)
		}
		for _, filesystem := range f.ListDrives() {
			filesystem.InjectErrors(nil)
		}
		_, err := f.RecoverMetadata()
		fixture.RequireNoError(t, err)
		f.RequireKeys(0, keys, nil)
	})
}

func TestRepeatedRecoveryFinishesAnInterruptedOne(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		matcher := &logMatcher{text: "restoring the index rows"}
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2, Log: matcher})
		keys := f.PutObjects(0, "photo", 1)
		time.Sleep(fixture.MaxLostWrites)
		f.WipeIndexDisks(f.ListNodes()...)
		f.Start(f.ListNodes()...)
		ctx, interrupt := context.WithCancel(t.Context())
		hasRange := func(nodeIndex int) bool {
			host := f.FindHost(nodeIndex, node.IndexStoreDirectory)
			return host != nil && len(host.ListReplicas()) > 0
		}
		go func() {
			defer interrupt()
			for ctx.Err() == nil && (!matcher.hasMatched.Load() || !slices.ContainsFunc(f.ListNodes(), hasRange)) {
				time.Sleep(time.Millisecond)
			}
		}()
		client := f.NewRecoveryClient()
		defer client.Close()
		if _, err := client.Recover(ctx); err == nil {
			t.Fatal("the recovery was not interrupted")
		}
		report, err := f.RecoverMetadata()
		if err != nil || report.Index != nil || !report.IsHeld || report.IndexPoint.IsZero() {
			t.Fatalf("the repeated recovery gave %+v and %v, expected the hold and the recovery point of the first", report, err)
		}
		if spans := f.Node(0).Control.Map().Header.RecoveredSpans; len(spans) != 1 {
			t.Errorf("the recovered spans are %v, expected one that retires all old replicas", spans)
		}
		f.RequireKeys(0, keys, nil)
	})
}
