package index_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indextest"
)

func TestDeleteBucketDropsUploadsAndRejectsEverything(t *testing.T) {
	runFixture(t, indextest.Options{}, func(f *fixture) {
		f.split("g", "p")
		f.put("z", 1)
		f.createUploadWithParts("h", "u", 11, 12)
		_, err := f.client.DeleteBucket(f.ctx, bucketID)
		f.expectError(err, index.ErrBucketNotEmpty)
		_, err = f.client.Delete(f.ctx, makeKey("z"), epoch, index.Conditions{})
		f.expectSuccess(err)
		released, err := f.client.DeleteBucket(f.ctx, bucketID)
		f.expectSuccess(err)
		f.expectReleased(released, 11, 12)

		f.split("x")
		f.restartAllStores()
		for _, name := range []string{"a", "h", "z"} {
			_, err = f.client.Put(f.ctx, makeKey(name), epoch, makeObject(2), index.Conditions{})
			f.expectError(err, index.ErrBucketDeleted)
			_, err = f.client.Get(f.ctx, makeKey(name))
			f.expectError(err, index.ErrBucketDeleted)
			_, _, err = f.client.List(f.ctx, index.ListQuery{BucketID: bucketID, Prefix: name, Limit: 1})
			f.expectError(err, index.ErrBucketDeleted)
			f.expectReferences(name)
		}
		_, err = f.client.DeleteBucket(f.ctx, bucketID)
		f.expectSuccess(err)
		_, err = f.client.Put(f.ctx, index.Key{BucketID: bucketID + 1, Name: "a"}, epoch, makeObject(2), index.Conditions{})
		f.expectSuccess(err)
	})
}

// I12: the deleter saw an empty bucket, and the PUT is acknowledged before the bucket is closed.
func TestPutBeforeTheClosingMarkerKeepsTheBucket(t *testing.T) {
	runFixture(t, indextest.Options{}, func(f *fixture) {
		f.split("g")
		hook := &oneShotHook{point: index.PointBucketBeforeClose}
		hook.arm(func() { f.put("z", 1) })
		deleter, _ := f.NewClient(hook.reach)
		_, err := deleter.DeleteBucket(f.ctx, bucketID)
		f.expectError(err, index.ErrBucketNotEmpty)
		f.expectVersion("z", 1)
		f.put("a", 2)
	})
}

// I12: a writer cancels the attempt of a paused deleter, whose evidence is then obsolete.
func TestPausedDeleterCannotFinalizeACanceledAttempt(t *testing.T) {
	runFixture(t, indextest.Options{}, func(f *fixture) {
		f.split("g")
		hook := &oneShotHook{point: index.PointBucketBeforeDecision}
		hook.arm(func() { f.put("z", 1) })
		deleter, _ := f.NewClient(hook.reach)
		_, err := deleter.DeleteBucket(f.ctx, bucketID)
		f.expectError(err, index.ErrBucketNotEmpty)
		f.expectVersion("z", 1)
	})
}

// I12.
func TestDeleterCrashAtEveryStep(t *testing.T) {
	for _, point := range index.FaultPoints {
		for _, isResumed := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s resumed=%t", point, isResumed), func(t *testing.T) {
				runFixture(t, indextest.Options{}, func(f *fixture) {
					f.split("g")
					ctx, crash := context.WithCancel(f.ctx)
					hook := &oneShotHook{point: point}
					hook.arm(crash)
					deleter, _ := f.NewClient(hook.reach)
					_, err := deleter.DeleteBucket(ctx, bucketID)
					f.expectError(err, index.ErrOutcomeUnknown)
					f.split("p")
					if isResumed {
						_, err = f.client.DeleteBucket(f.ctx, bucketID)
						f.expectSuccess(err)
					}
					var expected error
					if isResumed || point == index.PointBucketBeforeFinish {
						expected = index.ErrBucketDeleted
					}
					for _, name := range []string{"z", "h", "a"} {
						_, err = f.client.Put(f.ctx, makeKey(name), epoch, makeObject(1), index.Conditions{})
						f.expectError(err, expected)
					}
				})
			})
		}
	}
}

// I12: either the PUT or the deletion succeeds, never both.
func TestConcurrentDeletersAndWriter(t *testing.T) {
	runFixture(t, indextest.Options{SiteRoundTrip: 10 * time.Millisecond}, func(f *fixture) {
		random, outcomes := rand.New(rand.NewPCG(3, 4)), map[bool]int{}
		var delays sync.Mutex
		delay := func(fault.Point) {
			delays.Lock()
			duration := time.Duration(random.IntN(60)+random.IntN(8)/7*2000) * time.Millisecond
			delays.Unlock()
			time.Sleep(duration)
		}
		first, _ := f.NewClient(delay)
		second, _ := f.NewClient(delay)
		for bucket := range uint64(30) {
			f.expectSuccess(f.client.Split(f.ctx, []index.Key{{BucketID: bucket, Name: "g"}}))
			var calls sync.WaitGroup
			var deleteErrors [2]error
			for i, deleter := range []*index.Client{first, second} {
				calls.Go(func() { _, deleteErrors[i] = deleter.DeleteBucket(f.ctx, bucket) })
			}
			time.Sleep(time.Duration(bucket) * 5 * time.Millisecond)
			key := index.Key{BucketID: bucket, Name: "z"}
			_, putErr := f.client.Put(f.ctx, key, epoch, makeObject(1), index.Conditions{})
			calls.Wait()
			_, getErr := f.client.Get(f.ctx, key)
			expectedKeyErr, expectedDeleteErr := error(nil), index.ErrBucketNotEmpty
			if putErr != nil {
				expectedKeyErr, expectedDeleteErr = index.ErrBucketDeleted, nil
			}
			if !errors.Is(putErr, expectedKeyErr) || !errors.Is(getErr, expectedKeyErr) ||
				!errors.Is(deleteErrors[0], expectedDeleteErr) || !errors.Is(deleteErrors[1], expectedDeleteErr) {
				t.Fatalf("bucket %d: PUT gave %v, GET %v, and the deletions %v", bucket, putErr, getErr, deleteErrors)
			}
			outcomes[putErr == nil]++
		}
		if len(outcomes) != 2 {
			t.Fatalf("outcomes by PUT success are %v, expected both", outcomes)
		}
	})
}

func TestDeleteBucketDropsMoreUploadsThanOneStep(t *testing.T) {
	runFixture(t, indextest.Options{}, func(f *fixture) {
		var creations sync.WaitGroup
		for worker := range 100 {
			creations.Go(func() {
				for upload := range 51 {
					f.createUpload(fmt.Sprint("a", worker), fmt.Sprint(upload))
				}
			})
		}
		creations.Wait()
		f.createUploadWithParts("z", "u", 11)
		released, err := f.client.DeleteBucket(f.ctx, bucketID)
		f.expectSuccess(err)
		f.expectReleased(released, 11)
		f.expectReferences("z")
	})
}

// I22: a mutation that ends an attempt needs only its own range and the first one, and only the first such mutation waits.
func TestPutAfterADeleterCrashDoesNotVisitOtherRanges(t *testing.T) {
	for point, expected := range map[fault.Point]error{index.PointBucketBeforeDecision: nil, index.PointBucketBeforeFinish: index.ErrBucketDeleted} {
		t.Run(string(point), func(t *testing.T) {
			runFixture(t, indextest.Options{CellCount: 2}, func(f *fixture) {
				f.split("g", "p", "x")
				f.moveToCell("x", 2)
				unreachableNodeIDs := f.locate("x").NodeIds
				ctx, crash := context.WithCancel(f.ctx)
				hook := &oneShotHook{point: point}
				hook.arm(crash)
				deleter, _ := f.NewClient(hook.reach)
				_, err := deleter.DeleteBucket(ctx, bucketID)
				f.expectError(err, index.ErrOutcomeUnknown)
				f.Crash(unreachableNodeIDs...)
				timeout := 5 * time.Second
				for _, name := range []string{"h", "q", "a"} {
					ctx, cancel := context.WithTimeout(f.ctx, timeout)
					_, err = f.client.Put(ctx, makeKey(name), epoch, makeObject(1), index.Conditions{})
					cancel()
					f.expectError(err, expected)
					timeout = time.Second
				}
			})
		})
	}
}
