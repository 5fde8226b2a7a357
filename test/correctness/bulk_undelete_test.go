package correctness

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/recovery"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/knownissue"
)

// The deleted rows have 6 MB, and the buffer of unarchived changes holds 4 MiB.
func TestUndeleteFindsEveryKeyOfABulkDeletion(t *testing.T) {
	t.Parallel()
	for _, concurrency := range []int{100, 600} {
		t.Run(fmt.Sprint("concurrency ", concurrency), func(t *testing.T) { checkBulkUndelete(t, 600, concurrency) })
	}
}

func TestUndeleteFindsEveryKeyOfABulkDeletionOfLargeRows(t *testing.T) {
	knownissue.ExpectFailure(t, knownissue.Issue{Symptom: `undelete found \d+ of 100 keys`, IsIntermittent: true})
	checkBulkUndelete(t, 100, 100)
}

func checkBulkUndelete(t *testing.T, keyCount, concurrency int) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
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
			requireNoError(t, changes.Wait())
			time.Sleep(maxLostWrites)
		}
		changeKeys(12*time.Second/time.Duration(keyCount), func(key index.Key, epoch uint64) (index.Released, error) {
			return f.Node(0).Index.Put(t.Context(), key, epoch, &indexpb.Object{ContentType: strings.Repeat("x", 6_000_000/keyCount)}, index.Conditions{})
		})
		deletionTime := time.Now()
		time.Sleep(time.Second)
		changeKeys(0, func(key index.Key, epoch uint64) (index.Released, error) {
			return f.Node(0).Index.Delete(t.Context(), key, epoch, index.Conditions{})
		})
		if keys, err := f.undelete(recovery.UndeleteRequest{Bucket: testcluster.Bucket, Since: deletionTime, IsDryRun: true}); err != nil || len(keys) != keyCount {
			t.Errorf("undelete found %d of %d keys, with error %v", len(keys), keyCount, err)
		}
	})
}
