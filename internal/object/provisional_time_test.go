package object_test

import (
	"context"
	"errors"
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/knownissue"
)

// Most objects are replaced before their confirmation, so most reads find provisional times. The size identifies an object.
func TestReadsOfAHotKeyReturnFinalTimes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.New(t, testcluster.Options{Seed: 1, DrivesPerNode: 1, SiteRTT: 40 * time.Millisecond, Log: io.Discard})
		var seconds sync.Map
		recordSecond := func(size, second int64) {
			if previous, _ := seconds.LoadOrStore(size, second); previous != second {
				t.Errorf("object %d has the seconds %d and %d", size, previous, second)
			}
		}
		putObject := func(size uint64) {
			node, row := cluster.Node(0), &indexpb.Object{VersionId: size, Size: size, ModifiedMs: time.Now().UnixMilli()}
			key := index.Key{BucketID: cluster.BucketID, Name: "key"}
			if _, err := node.Index.Put(t.Context(), key, node.Control.Map().Header.Epoch, row, index.Conditions{NeedsStoredTime: true}); err == nil {
				recordSecond(int64(size), row.ModifiedMs/1000)
			} else if !errors.Is(err, index.ErrOutcomeUnknown) {
				t.Error(err)
			}
		}
		putObject(1)
		deadline := time.Now().Add(8 * time.Second)
		var clients sync.WaitGroup
		for readerIndex := range 36 {
			clients.Go(func() {
				store := cluster.Node(readerIndex % len(cluster.Config.Nodes)).Store
				for ; time.Now().Before(deadline); time.Sleep(time.Duration(7+readerIndex) * time.Millisecond) {
					current, err := store.Get(t.Context(), object.Address{BucketID: cluster.BucketID, Key: "key"})
					if err != nil {
						t.Error(err)
						return
					}
					if current.HasProvisionalTime {
						t.Errorf("object %d has a provisional time, which no date condition matches", current.Size)
					}
					recordSecond(current.Size, current.Modified.Unix())
				}
			})
		}
		// The last object of each second lasts until a confirmation has moved it to the next.
		for size := uint64(2); time.Now().Before(deadline); size++ {
			clients.Go(func() { putObject(size) })
			interval := 30 * time.Millisecond
			if time.Now().UnixMilli()%1000 >= 940 {
				interval = 300 * time.Millisecond
			}
			time.Sleep(interval)
		}
		clients.Wait()
	})
}

func TestReadsOfAHotKeyRepeatNoDateWhileTheFloorIsAhead(t *testing.T) {
	overwriteBelowFloor(t, 30*time.Second)
}

func TestReadsOfAHotKeyRepeatNoDateWhenTheTimeReachesTheFloor(t *testing.T) {
	knownissue.ExpectFailure(t, knownissue.Issue{Symptom: `has the final date of the first object`, IsIntermittent: true})
	overwriteBelowFloor(t, 3*time.Second)
}

// overwriteBelowFloor writes an object whose date is lead ahead, as before a step back, and replaces it often 3 s later.
func overwriteBelowFloor(t *testing.T, lead time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.New(t, testcluster.Options{Seed: 1, DrivesPerNode: 1, SiteRTT: 40 * time.Millisecond, Log: io.Discard})
		putObject := func(ctx context.Context, size uint64, modified time.Time) {
			node, row := cluster.Node(0), &indexpb.Object{VersionId: size, Size: size, ModifiedMs: modified.UnixMilli()}
			_, _ = node.Index.Put(ctx, index.Key{BucketID: cluster.BucketID, Name: "key"}, node.Control.Map().Header.Epoch, row, index.Conditions{})
		}
		startTime := time.Now().Truncate(time.Second).Add(time.Second)
		firstDate := startTime.Add(lead)
		putObject(t.Context(), 1, firstDate)
		time.Sleep(time.Until(startTime.Add(3100 * time.Millisecond)))
		var clients sync.WaitGroup
		for size := range uint64(30) {
			clients.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), 30*time.Millisecond) // It ends before the confirmation is sent.
				defer cancel()
				putObject(ctx, 2+size, time.Now())
			})
			for nodeIndex := range cluster.Config.Nodes {
				clients.Go(func() {
					current, err := cluster.Node(nodeIndex).Store.Get(t.Context(), object.Address{BucketID: cluster.BucketID, Key: "key"})
					if err != nil {
						t.Error(err)
					} else if current.Size > 1 && !current.HasProvisionalTime && current.Modified.Unix() == firstDate.Unix() {
						t.Errorf("object %d has the final date of the first object", current.Size)
					}
				})
			}
			time.Sleep(15 * time.Millisecond)
		}
		clients.Wait()
	})
}

func TestReadWhoseConfirmationFailsReturnsTheFinalTime(t *testing.T) {
	knownissue.ExpectFailure(t, knownissue.Issue{Symptom: `the Last-Modified of one object changed by 1s`})
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.New(t, testcluster.Options{Seed: 1, DrivesPerNode: 1, SiteRTT: 40 * time.Millisecond, Log: io.Discard})
		node, key := cluster.Node(0), index.Key{BucketID: cluster.BucketID, Name: "key"}
		epoch := node.Control.Map().Header.Epoch
		putObject := func(ctx context.Context, versionID uint64) {
			_, _ = node.Index.Put(ctx, key, epoch, &indexpb.Object{VersionId: versionID, ModifiedMs: time.Now().UnixMilli()}, index.Conditions{})
		}
		putObject(t.Context(), 1)
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(1100 * time.Millisecond)))
		putObject(t.Context(), 2)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Millisecond) // It ends before the confirmation is sent.
		defer cancel()
		putObject(ctx, 3)
		time.Sleep(2 * time.Second)
		// The range then refuses the reader's confirmation.
		const laterEpoch = 1 << 30
		if err := node.Index.RaiseEpochFloorEverywhere(t.Context(), laterEpoch); err != nil {
			t.Fatal(err)
		}
		read, err := node.Store.Get(t.Context(), object.Address{BucketID: key.BucketID, Key: key.Name})
		if err != nil {
			t.Fatal(err)
		}
		finalMs, err := node.Index.ConfirmTime(t.Context(), key, laterEpoch, &indexpb.Object{VersionId: 3}, time.Now().UnixMilli())
		if err != nil || finalMs == 0 {
			t.Fatalf("the confirmation returned the time %d and the error %v", finalMs, err)
		}
		if difference := finalMs/1000 - read.Modified.Unix(); difference != 0 {
			t.Errorf("the Last-Modified of one object changed by %ds", difference)
		}
	})
}
