package index_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/indextest"
	"github.com/tristore/tristore/internal/index/rangestate"
)

const (
	versioningEnabled   = clusterpb.Versioning_VERSIONING_ENABLED
	versioningSuspended = clusterpb.Versioning_VERSIONING_SUSPENDED
)

// configureBucket also gives the bucket a lifecycle rule.
func (f *fixture) configureBucket(configurationVersion uint64, versioning clusterpb.Versioning) {
	f.t.Helper()
	f.expectSuccess(f.client.ConfigureBucket(f.ctx, &clusterpb.Bucket{
		Id: bucketID, ConfigurationVersion: configurationVersion, Versioning: versioning, LifecycleRules: []*clusterpb.LifecycleRule{{}},
	}))
}

func (f *fixture) putDeleteMarker(name string, versionID uint64) index.Released {
	f.t.Helper()
	released, isCreated, err := f.client.PutDeleteMarker(f.ctx, makeKey(name), epoch, &indexpb.Object{VersionId: versionID, ModifiedMs: 1234}, index.Conditions{})
	if err != nil || !isCreated {
		f.t.Errorf("the delete marker of key %q was not created; error %v", name, err)
	}
	return released
}

func (f *fixture) deleteVersion(name string, versionID uint64) {
	f.t.Helper()
	_, _, err := f.client.DeleteVersion(f.ctx, makeKey(name), epoch, &indexpb.VersionSelector{HasVersionId: true, VersionId: versionID}, index.Conditions{})
	f.expectSuccess(err)
}

func (f *fixture) listAllVersions(query index.ListQuery) []*indexpb.ListedVersion {
	f.t.Helper()
	var versions []*indexpb.ListedVersion
	for cursor := (index.VersionQuery{ListQuery: query}); ; {
		page, isTruncated, err := f.client.ListVersions(f.ctx, cursor)
		f.expectSuccess(err)
		versions = append(versions, page...)
		if !isTruncated {
			return versions
		}
		last := page[len(page)-1]
		cursor.After = last.Key
		cursor.AfterVersionNumber = new(last.Object.GetVersionNumber())
	}
}

func (f *fixture) listKeyVersions(name string) []*indexpb.ListedVersion {
	f.t.Helper()
	return f.listAllVersions(index.ListQuery{BucketID: bucketID, Prefix: name, Limit: 1000})
}

func (f *fixture) expectVersionIDs(name string, expected ...uint64) {
	f.t.Helper()
	var actual []uint64
	for _, version := range f.listKeyVersions(name) {
		actual = append(actual, version.Object.VersionId)
	}
	expectEqual(f, "version IDs", actual, expected)
}

// The PUTs share log entries and batches, in which the committed rows do not show the previous version.
func TestConcurrentPutsOfANewKeyKeepEveryVersion(t *testing.T) {
	runFixture(t, indextest.Options{}, func(f *fixture) {
		const keyCount, versionCount = 10, 10
		f.configureBucket(1, versioningEnabled)
		var puts sync.WaitGroup
		for i := range keyCount * versionCount {
			puts.Go(func() { f.put(fmt.Sprint("key", i%keyCount), uint64(i+1)) })
		}
		puts.Wait()
		if actual := len(f.listKeyVersions("key")); actual != keyCount*versionCount {
			t.Errorf("%d versions remain, expected %d", actual, keyCount*versionCount)
		}
		f.expectConsistentReplicas()
	})
}

// I7.
func TestDuplicateKeepsItsKindOfVersion(t *testing.T) {
	runFixture(t, indextest.Options{}, func(f *fixture) {
		writer := f.newRawWriter()
		writer.expectPut("m", 0, 0, epoch, nil, indexpb.Status_OK)
		f.configureBucket(1, versioningEnabled)
		writer.expectPut("m", 1, 0, epoch, nil, indexpb.Status_CREATED_VERSION)
		f.configureBucket(3, versioningSuspended)
		f.configureBucket(2, versioningEnabled) // A delayed change has no effect.
		f.split("k")
		f.restartAllStores()
		writer.expectPut("m", 0, 0, epoch, nil, indexpb.Status_OK)
		writer.expectPut("m", 1, 0, epoch, nil, indexpb.Status_CREATED_VERSION)
		f.expectVersionIDs("m", 1001, 1000)
		writer.expectPut("m", 2, 0, epoch, nil, indexpb.Status_CREATED_NULL_VERSION)
		f.expectVersionIDs("m", 1002, 1001)
	})
}

func TestUnversionedMutationDestroysNoVersion(t *testing.T) {
	runFixture(t, indextest.Options{}, func(f *fixture) {
		f.split("k")
		f.put("m", 1)
		f.configureBucket(1, versioningEnabled)
		f.configureBucket(2, clusterpb.Versioning_VERSIONING_OFF) // The bucket stays versioned.
		_, err := f.client.Delete(f.ctx, makeKey("m"), epoch, index.Conditions{})
		f.expectError(err, index.ErrBucketVersioned)
		f.expectError(f.replaceMetadata("m", 1, makeObject(1)), index.ErrBucketVersioned)
		f.expectVersion("m", 1)
	})
}

func TestExpiryDeletesOnlyWhatItExamined(t *testing.T) {
	runFixture(t, indextest.Options{}, func(f *fixture) {
		expire := func(action indexpb.Expiry_Action, examined *indexpb.ListedVersion, expected error) {
			t.Helper()
			var marker *indexpb.Object
			if action == indexpb.Expiry_CURRENT_VERSION {
				marker = &indexpb.Object{VersionId: 99}
			}
			digest := indexpb.NewBucketConfiguration(&clusterpb.Bucket{LifecycleRules: []*clusterpb.LifecycleRule{{}}}).LifecycleRulesDigest
			expiry := &indexpb.Expiry{Action: action, ConfigurationVersion: 1, LifecycleRulesDigest: digest}
			_, err := f.client.ExpireVersion(f.ctx, makeKey("m"), epoch, expiry, examined.Object, marker)
			f.expectError(err, expected)
		}
		f.configureBucket(1, versioningEnabled)
		f.put("m", 1)
		examined := f.listKeyVersions("m")[0]
		_, taggingErr := f.client.SetTags(f.ctx, makeKey("m"), epoch, nil, []*clusterpb.Tag{{Key: "keep"}})
		f.expectSuccess(taggingErr)
		expire(indexpb.Expiry_CURRENT_VERSION, examined, index.ErrConditionFailed)
		examined = f.listKeyVersions("m")[0]
		f.put("m", 2)
		expire(indexpb.Expiry_CURRENT_VERSION, examined, index.ErrConditionFailed)

		f.deleteVersion("m", 2)
		expire(indexpb.Expiry_NONCURRENT_VERSION, examined, index.ErrConditionFailed)
		expire(indexpb.Expiry_CURRENT_VERSION, f.listKeyVersions("m")[0], nil)
		expire(indexpb.Expiry_NONCURRENT_VERSION, examined, index.ErrConditionFailed)

		versions := f.listKeyVersions("m")
		expire(indexpb.Expiry_DELETE_MARKER, versions[0], index.ErrConditionFailed)
		expire(indexpb.Expiry_NONCURRENT_VERSION, versions[0], index.ErrConditionFailed)
		f.expectVersionIDs("m", 99, 1)
		expire(indexpb.Expiry_NONCURRENT_VERSION, versions[1], nil)
		expire(indexpb.Expiry_DELETE_MARKER, versions[0], nil)
		f.expectVersionIDs("m")

		f.put("m", 3)
		otherRules := &indexpb.Expiry{Action: indexpb.Expiry_CURRENT_VERSION, ConfigurationVersion: 1, LifecycleRulesDigest: 1}
		_, err := f.client.ExpireVersion(f.ctx, makeKey("m"), epoch, otherRules, f.listKeyVersions("m")[0].Object, &indexpb.Object{VersionId: 98})
		f.expectError(err, index.ErrStaleConfiguration)
		f.configureBucket(2, versioningEnabled)
		expire(indexpb.Expiry_CURRENT_VERSION, f.listKeyVersions("m")[0], index.ErrStaleConfiguration)
		f.expectVersionIDs("m", 3)
	})
}

func TestRestoredVersionTakesItsPosition(t *testing.T) {
	runFixture(t, indextest.Options{}, func(f *fixture) {
		restoreVersion := func(versionID, number uint64, isDeleteMarker, overwrites bool) error {
			version := &indexpb.Object{VersionId: versionID, HasVersionId: true, VersionNumber: number, IsDeleteMarker: isDeleteMarker}
			return f.client.RestoreVersion(f.ctx, makeKey("m"), epoch, version, overwrites, time.Now())
		}
		f.configureBucket(1, clusterpb.Versioning_VERSIONING_OFF)
		f.expectError(restoreVersion(2, 20, false, false), index.ErrStaleConfiguration)
		f.configureBucket(2, versioningEnabled)
		f.expectSuccess(restoreVersion(2, 20, false, false))
		f.expectSuccess(restoreVersion(1, 10, true, false))
		f.expectVersion("m", 2)
		for _, err := range []error{
			restoreVersion(2, 5, false, true), restoreVersion(3, 10, false, true), restoreVersion(3, 20, false, true),
			restoreVersion(3, 30, true, true), restoreVersion(3, 30, false, false),
		} {
			f.expectError(err, index.ErrConditionFailed)
		}
		f.expectSuccess(restoreVersion(3, 30, false, true))
		f.restartAllStores()
		f.putDeleteMarker("m", 4)
		f.expectVersionIDs("m", 4, 3, 2, 1)
		f.expectConsistentReplicas()
	})
}

// I12.
func TestDeleteMarkerPreventsBucketDeletion(t *testing.T) {
	runFixture(t, indextest.Options{}, func(f *fixture) {
		f.split("k")
		f.configureBucket(1, versioningEnabled)
		for _, point := range []fault.Point{index.PointBucketBeforeClose, index.PointBucketBeforeDecision} {
			deleter, _ := f.NewClient(func(reached fault.Point) {
				if reached == point {
					f.putDeleteMarker("m", 1)
				}
			})
			_, err := deleter.DeleteBucket(f.ctx, bucketID)
			f.expectError(err, index.ErrBucketNotEmpty)
			f.deleteVersion("m", 1)
		}
		_, err := f.client.DeleteBucket(f.ctx, bucketID)
		f.expectSuccess(err)
	})
}

func TestLongHistoryIsReadInBoundedPages(t *testing.T) {
	runFixture(t, indextest.Options{}, func(f *fixture) {
		const versionCount, rowBytes = 20, 256 << 10
		f.configureBucket(1, versioningEnabled)
		for i := range uint64(versionCount) {
			object := makeObject(i + 1)
			object.Checksum = make([]byte, rowBytes)
			_, err := f.client.Put(f.ctx, makeKey("m"), epoch, object, index.Conditions{})
			f.expectSuccess(err)
		}
		prefix := indexkey.Encode(bucketID, "")
		page, _, err := f.client.ScanVersions(f.ctx, index.VersionScan{Prefix: prefix, Limit: 1000}, index.VersionCursor{Key: prefix})
		f.expectSuccess(err)
		if totalCount := len(f.listKeyVersions("m")); len(page) >= versionCount || totalCount != versionCount {
			t.Errorf("the first page has %d of %d versions, expected only some of %d", len(page), totalCount, versionCount)
		}
		keys, _, err := f.client.ScanReferences(f.ctx, nil, 10)
		f.expectSuccess(err)
		if !keys[0].HistoryOmitted || len(keys[0].Locators) != 1 {
			t.Errorf("the references are %v, expected only the current version's", keys)
		}
		keys, _, err = f.client.ScanReferences(f.ctx, nil, 10, 1, 3)
		f.expectSuccess(err)
		expectEqual(f, "selected extents", listExtentIDs(keys[0].Locators), []uint64{1, 3})
	})
}

func TestRangeOfDeleteMarkersHasASplitKey(t *testing.T) {
	runFixture(t, indextest.Options{}, func(f *fixture) {
		f.configureBucket(1, versioningEnabled)
		names := []string{"a", "b", "c", "d", "e"}
		for _, name := range names {
			f.putDeleteMarker(name, 1)
			f.putDeleteMarker(name, 2)
		}
		route := f.locate("a")
		view, err := f.Server(route.LeaderNodeId).Host().ReadLocal(route.RangeId)
		f.expectSuccess(err)
		defer view.Close()
		for targetBytes, expected := range map[uint64]string{0: "b", 2: "c"} {
			key, err := rangestate.FindKeyAtSize(view, targetBytes, 0, func(key []byte) (uint64, error) {
				return uint64(slices.Index(names, string(indexkey.Name(key)))), nil
			})
			f.expectSuccess(err)
			expectEqual(f, "split key", key, indexkey.Encode(bucketID, expected))
		}
	})
}
