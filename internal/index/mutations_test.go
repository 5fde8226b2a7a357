package index_test

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/indextest"
)

func TestPutGetDeleteReportReleasedBytes(t *testing.T) {
	runFixture(t, indextest.Options{}, func(f *fixture) {
		f.expectVersion("a", 0)
		f.expectReleased(f.put("a", 1))
		f.expectReleased(f.put("a", 2), 1)
		object, err := f.client.Get(f.ctx, makeKey("a"))
		if err != nil || !object.EqualVT(makeObject(2)) {
			f.t.Fatalf("object is %v with error %v, expected %v", object, err, makeObject(2))
		}
		_, err = f.client.Get(f.ctx, index.Key{BucketID: bucketID + 1, Name: "a"})
		f.expectError(err, index.ErrNotFound)
		for _, expected := range [][]uint64{{2}, nil} {
			released, err := f.client.Delete(f.ctx, makeKey("a"), epoch, index.Conditions{})
			f.expectSuccess(err)
			f.expectReleased(released, expected...)
		}
		f.expectVersion("a", 0)
		f.expectConsistentReplicas()
	})
}

func TestConditions(t *testing.T) {
	runFixture(t, indextest.Options{}, func(f *fixture) {
		matchVersion := func(versionID uint64, partCount uint32) index.Conditions {
			return index.Conditions{IfMatch: &indexpb.ETag{Digest: makeObject(versionID).Etag, PartCount: partCount}}
		}
		for _, step := range []struct {
			versionID       uint64 // Zero deletes.
			conditions      index.Conditions
			expectedError   error
			expectedVersion uint64
		}{
			{1, matchVersion(1, 0), index.ErrNotFound, 0},
			{1, index.Conditions{IfMatch: &indexpb.ETag{}}, index.ErrNotFound, 0},
			{1, index.Conditions{IfAbsent: true}, nil, 1},
			{2, index.Conditions{IfAbsent: true}, index.ErrConditionFailed, 1},
			{2, matchVersion(2, 0), index.ErrConditionFailed, 1},
			{2, matchVersion(1, 3), index.ErrConditionFailed, 1},
			{2, matchVersion(1, 0), nil, 2},
			{3, index.Conditions{IfMatch: &indexpb.ETag{}}, nil, 3},
			{0, matchVersion(2, 0), index.ErrConditionFailed, 3},
			{0, matchVersion(3, 0), nil, 0},
		} {
			var err error
			if step.versionID == 0 {
				_, err = f.client.Delete(f.ctx, makeKey("a"), epoch, step.conditions)
			} else {
				_, err = f.client.Put(f.ctx, makeKey("a"), epoch, makeObject(step.versionID), step.conditions)
			}
			f.expectError(err, step.expectedError)
			f.expectVersion("a", step.expectedVersion)
		}
		f.expectConsistentReplicas()
	})
}

func TestOneOfConcurrentCreationsSucceeds(t *testing.T) {
	runFixture(t, indextest.Options{}, func(f *fixture) {
		var writers sync.WaitGroup
		var successCount atomic.Int32
		for i := range uint64(12) {
			client, _ := f.NewClient(nil)
			writers.Go(func() {
				if _, err := client.Put(f.ctx, makeKey("a"), epoch, makeObject(i+1), index.Conditions{IfAbsent: true}); err == nil {
					successCount.Add(1)
				}
			})
		}
		writers.Wait()
		if successCount.Load() != 1 {
			f.t.Fatalf("%d creations succeeded, expected 1", successCount.Load())
		}
	})
}

func (f *fixture) completeUpload(name, uploadID string, versionID uint64, conditions index.Conditions, partVersions ...uint64) (index.Released, error) {
	var parts []*indexpb.PartVersion
	for i, partVersion := range partVersions {
		parts = append(parts, &indexpb.PartVersion{Number: uint32(i + 1), VersionId: partVersion})
	}
	result, err := f.client.CompleteUpload(f.ctx, makeKey(name), epoch, []byte(uploadID), makeObject(versionID), parts, conditions)
	return result.Released, err
}

func (f *fixture) createUploadWithParts(name, uploadID string, partVersions ...uint64) {
	f.createUpload(name, uploadID)
	for i, partVersion := range partVersions {
		_, err := f.putPart(name, uploadID, uint32(i+1), partVersion)
		f.expectSuccess(err)
	}
}

func TestCompletionKeepsExactlyTheListedParts(t *testing.T) {
	runFixture(t, indextest.Options{}, func(f *fixture) {
		f.put("video", 1)
		f.createUploadWithParts("video", "u", 11, 12, 13)
		f.createUploadWithParts("video", "u\x00", 31)
		released, err := f.putPart("video", "u", 2, 22)
		f.expectSuccess(err)
		f.expectReleased(released, 12)
		f.expectReferences("video", 1, 11, 22, 13, 31)
		upload, parts, err := f.client.GetUpload(f.ctx, makeKey("video"), []byte("u"), 1, 1)
		if err != nil || upload.InitiatedMs != 99 || len(parts) != 1 || parts[0].VersionId != 22 {
			f.t.Fatalf("upload is %v with parts %v and error %v, expected part version 22 alone", upload, parts, err)
		}

		_, err = f.completeUpload("video", "u", 5, index.Conditions{}, 11, 12)
		f.expectError(err, index.ErrPartChanged)
		_, err = f.completeUpload("video", "u", 5, index.Conditions{IfAbsent: true}, 11, 22)
		f.expectError(err, index.ErrConditionFailed)
		released, err = f.completeUpload("video", "u", 5, index.Conditions{}, 11, 22)
		f.expectSuccess(err)
		f.expectReleased(released, 1, 13)
		f.expectReferences("video", 11, 22, 31)
		entries, _, err := f.client.List(f.ctx, index.ListQuery{BucketID: bucketID, Limit: 5})
		f.expectSuccess(err)
		expectEqual(f, "listing", entries, []index.ListEntry{{Key: "video", Size: 100, ETag: [16]byte(makeObject(5).Etag), PartCount: 2, ModifiedMs: 1234}})
		f.expectConsistentReplicas()
	})
}

// Ceph #16732 and #60771: a second completion, or an abort, released the parts of a live object.
func TestRepeatedCompletionAndLateAbortReleaseNothing(t *testing.T) {
	runFixture(t, indextest.Options{}, func(f *fixture) {
		f.createUploadWithParts("video", "u", 11, 12)
		_, err := f.completeUpload("video", "u", 5, index.Conditions{}, 11, 12)
		f.expectSuccess(err)
		released, err := f.completeUpload("video", "u", 6, index.Conditions{}, 11, 12)
		f.expectError(err, index.ErrAlreadyCompleted)
		f.expectReleased(released)
		_, err = f.client.AbortUpload(f.ctx, makeKey("video"), epoch, []byte("u"))
		f.expectError(err, index.ErrNoSuchUpload)
		_, err = f.putPart("video", "u", 1, 21)
		f.expectError(err, index.ErrNoSuchUpload)
		f.expectVersion("video", 5)
		f.expectReferences("video", 11, 12)
	})
}

func TestCompletionAfterAbortFails(t *testing.T) {
	runFixture(t, indextest.Options{}, func(f *fixture) {
		f.createUploadWithParts("video", "u", 11, 12)
		released, err := f.client.AbortUpload(f.ctx, makeKey("video"), epoch, []byte("u"))
		f.expectSuccess(err)
		f.expectReleased(released, 11, 12)
		_, err = f.completeUpload("video", "u", 5, index.Conditions{}, 11, 12)
		f.expectError(err, index.ErrNoSuchUpload)
		_, _, err = f.client.GetUpload(f.ctx, makeKey("video"), []byte("u"), 0, 10)
		f.expectError(err, index.ErrNoSuchUpload)
		f.expectReferences("video")
	})
}

// I5: the gateway's copy of the locators is stale after a rewrite.
func TestCompletionAndSelfCopyKeepRelocatedLocators(t *testing.T) {
	runFixture(t, indextest.Options{}, func(f *fixture) {
		relocate := func(from, to uint64) error {
			return f.client.Relocate(f.ctx, makeKey("video"), epoch, makeRelocation(from, to))
		}
		f.createUploadWithParts("video", "u", 11, 12)
		f.expectSuccess(relocate(12, 42))
		f.expectError(relocate(12, 43), index.ErrConditionFailed)
		_, err := f.completeUpload("video", "u", 5, index.Conditions{}, 11, 12)
		f.expectSuccess(err)
		f.expectSuccess(relocate(11, 41))
		f.expectError(f.replaceMetadata("video", 4, makeObject(6)), index.ErrConditionFailed)
		f.expectError(f.replaceMetadata("other", 5, makeObject(6)), index.ErrNotFound)
		f.expectSuccess(f.replaceMetadata("video", 5, makeObject(6)))
		f.expectVersion("video", 6)
		f.expectReferences("video", 41, 42)

		f.put("video", 7)
		f.expectError(relocate(41, 51), index.ErrConditionFailed)
		f.expectReferences("video", 7)
	})
}

func makeRelocation(from, to uint64) *indexpb.Relocation {
	return &indexpb.Relocation{OldLocators: []*clusterpb.Locator{makeLocator(from)}, NewLocator: makeLocator(to)}
}

func TestRelocationMergesOnlyConsecutiveLocatorsOfEqualLength(t *testing.T) {
	runFixture(t, indextest.Options{}, func(f *fixture) {
		f.createUploadWithParts("video", "u", 11, 12, 13)
		_, err := f.completeUpload("video", "u", 5, index.Conditions{}, 11, 12, 13)
		f.expectSuccess(err)
		makeMerge := func(first, second uint64, length uint32) *indexpb.Relocation {
			return &indexpb.Relocation{
				OldLocators: []*clusterpb.Locator{makeLocator(first), makeLocator(second)}, NewLocator: &clusterpb.Locator{ExtentId: 40, Length: length},
			}
		}
		relocate := func(relocations ...*indexpb.Relocation) error {
			return f.client.Relocate(f.ctx, makeKey("video"), epoch, relocations...)
		}
		f.expectError(relocate(makeMerge(11, 13, 200), makeMerge(12, 11, 200), makeMerge(13, 14, 200)), index.ErrConditionFailed)
		if relocate(makeRelocation(13, 43), makeMerge(11, 12, 199)) == nil || relocate() == nil {
			f.t.Fatal("a malformed relocation succeeded")
		}
		f.expectReferences("video", 11, 12, 13)
		f.expectSuccess(relocate(makeMerge(11, 12, 200), makeRelocation(99, 41), makeRelocation(13, 43)))
		f.expectReferences("video", 40, 43)
	})
}
