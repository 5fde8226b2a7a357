package undelete

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/recovery"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
	"golang.org/x/sync/errgroup"
)

// The deleted rows have 6 MB, and the buffer of unarchived changes holds 4 MiB.
func TestUndeleteFindsEveryKeyOfABulkDeletion(t *testing.T) {
	t.Parallel()
	for _, concurrency := range []int{100, 600} {
		t.Run(fmt.Sprint("concurrency ", concurrency), func(t *testing.T) { checkBulkUndelete(t, 600, concurrency) })
	}
}

func TestUndeleteFindsEveryKeyOfABulkDeletionOfLargeRows(t *testing.T) {
	checkBulkUndelete(t, 100, 100)
}

// Each mutation is small, and writes a row of 60 KB to the log again.
func TestRewritesOfLargeRowsLeaveNoGapInTheLog(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const keyCount = 100
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		f.RequireSuccess(http.MethodPut, "?versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
		client := f.Node(0).Index
		recoveryClient := f.NewRecoveryClient()
		defer recoveryClient.Close()
		readEpoch := func() uint64 { return f.Node(0).Control.Map().Header.Epoch }
		makeKey := func(number int) index.Key { return index.Key{BucketID: f.BucketID, Name: fmt.Sprint(number)} }
		for number := range keyCount {
			time.Sleep(100 * time.Millisecond)
			_, err := client.Put(t.Context(), makeKey(number), readEpoch(), &indexpb.Object{VersionId: 1, ContentType: strings.Repeat("x", 60_000)}, index.Conditions{})
			fixture.RequireNoError(t, err)
		}
		deleteVersion := func(key index.Key, versionID uint64) error {
			_, _, err := client.DeleteVersion(t.Context(), key, readEpoch(), &indexpb.VersionSelector{HasVersionId: true, VersionId: versionID}, index.Conditions{})
			return err
		}
		overwrite := func(key index.Key) error {
			_, err := client.Put(t.Context(), key, readEpoch(), &indexpb.Object{VersionId: 2}, index.Conditions{})
			return err
		}
		for _, step := range []struct {
			name   string
			change func(index.Key) error
		}{
			{"tagging", func(key index.Key) error {
				_, err := client.SetTags(t.Context(), key, readEpoch(), nil, nil)
				return err
			}},
			{"overwrite", overwrite},
			{"promotion", func(key index.Key) error { return deleteVersion(key, 2) }},
			{"purge", func(key index.Key) error { return deleteVersion(key, 1) }},
		} {
			time.Sleep(fixture.MaxLostWrites)
			startTime := time.Now()
			var changes errgroup.Group
			for number := range keyCount {
				time.Sleep(200 * time.Microsecond) // The changes form several batches, of which only one may exceed the buffer.
				changes.Go(func() error { return step.change(makeKey(number)) })
			}
			fixture.RequireNoError(t, changes.Wait())
			request := recovery.UndeleteRequest{Bucket: testcluster.Bucket, Since: startTime, IsDryRun: true, ScratchFS: vfs.NewMem(), ScratchDirectory: "scratch"}
			if gaps, err := recoveryClient.Undelete(t.Context(), request, func(recovery.UndeletedObject) {}); err != nil || len(gaps) > 0 {
				t.Errorf("undelete after the %s found the gaps %v, with error %v", step.name, gaps, err)
			}
		}
	})
}

func checkBulkUndelete(t *testing.T, keyCount, concurrency int) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		changeKeys := func(interval time.Duration, change func(index.Key, uint64) (index.Released, error)) {
			var changes errgroup.Group
			changes.SetLimit(concurrency)
			for number := range keyCount {
				time.Sleep(interval)
				changes.Go(func() error {
					_, err := change(index.Key{BucketID: f.BucketID, Name: fmt.Sprint(number)}, f.Node(0).Control.Map().Header.Epoch)
					return err
				})
			}
			fixture.RequireNoError(t, changes.Wait())
			time.Sleep(fixture.MaxLostWrites)
		}
		changeKeys(12*time.Second/time.Duration(keyCount), func(key index.Key, epoch uint64) (index.Released, error) {
			result, err := f.Node(0).Index.Put(t.Context(), key, epoch, &indexpb.Object{ContentType: strings.Repeat("x", 6_000_000/keyCount)}, index.Conditions{})
			return result.Released, err
		})
		deletionTime := time.Now()
		time.Sleep(time.Second)
		changeKeys(0, func(key index.Key, epoch uint64) (index.Released, error) {
			return f.Node(0).Index.Delete(t.Context(), key, epoch, index.Conditions{})
		})
		if keys, err := undelete(f, recovery.UndeleteRequest{Bucket: testcluster.Bucket, Since: deletionTime, IsDryRun: true}); err != nil || len(keys) != keyCount {
			t.Errorf("undelete found %d of %d keys, with error %v", len(keys), keyCount, err)
		}
	})
}
