package index_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/indextest"
)

// I12: the deleter of the bucket crashes, so the delete markers wait and then cancel or finish its attempt.
func TestDeleteMarkersOfOneCallWaitTogetherForAClosingBucket(t *testing.T) {
	const keyCount, timeout = 1000, 10 * time.Second
	for _, point := range index.FaultPoints {
		t.Run(string(point), func(t *testing.T) {
			runFixture(t, indextest.Options{SiteRoundTrip: 30 * time.Millisecond}, func(f *fixture) {
				f.split("5")
				f.configureBucket(1, versioningEnabled)
				deleterCtx, crash := context.WithCancel(f.ctx)
				hook := &oneShotHook{point: point}
				hook.arm(crash)
				deleter, _ := f.NewClient(hook.reach)
				_, err := deleter.DeleteBucket(deleterCtx, bucketID)
				f.expectError(err, index.ErrOutcomeUnknown)

				deletions := make([]*index.Deletion, keyCount)
				for i := range deletions {
					deletions[i] = &index.Deletion{Key: makeKey(fmt.Sprint(i)), Marker: &indexpb.Object{VersionId: uint64(i + 1), ModifiedMs: 1234}}
				}
				ctx, cancel := context.WithTimeout(f.ctx, timeout)
				defer cancel()
				f.client.DeleteAll(ctx, epoch, deletions)
				var expected error
				if point == index.PointBucketBeforeFinish {
					expected = index.ErrBucketDeleted
				}
				for i, deletion := range deletions {
					if !errors.Is(deletion.Err, expected) || deletion.IsMarkerCreated != (expected == nil) {
						f.t.Fatalf("deletion %d has error %v and IsMarkerCreated %t, expected error %v", i, deletion.Err, deletion.IsMarkerCreated, expected)
					}
					if expected == nil && i%100 == 0 {
						f.expectVersionIDs(deletion.Key.Name, deletion.Marker.VersionId)
					}
				}
			})
		})
	}
}
