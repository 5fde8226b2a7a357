package index_test

import (
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/indextest"
)

const (
	bucketID = 7
	epoch    = 1
)

type fixture struct {
	*indextest.Cluster
	t        *testing.T
	ctx      context.Context
	client   *index.Client
	clientID uint32
}

func runFixture(t *testing.T, options indextest.Options, test func(f *fixture)) {
	t.Parallel()
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		f := &fixture{Cluster: indextest.New(t, options), t: t, ctx: ctx}
		f.client, f.clientID = f.NewClient(nil)
		test(f)
	})
}

func makeKey(name string) index.Key { return index.Key{BucketID: bucketID, Name: name} }

func makeKeys(names ...string) []index.Key {
	keys := make([]index.Key, len(names))
	for i, name := range names {
		keys[i] = makeKey(name)
	}
	return keys
}

// makeLocator returns a locator of 100 bytes.
func makeLocator(extentID uint64) *clusterpb.Locator {
	return &clusterpb.Locator{ExtentId: extentID, Length: 100}
}

// makeObject returns an object whose one locator is in the extent versionID.
func makeObject(versionID uint64) *indexpb.Object {
	etag := md5.Sum(fmt.Append(nil, versionID))
	return &indexpb.Object{VersionId: versionID, Size: 100, Etag: etag[:], ModifiedMs: 1234, Locators: []*clusterpb.Locator{makeLocator(versionID)}}
}

func (f *fixture) expectError(actual, expected error) {
	f.t.Helper()
	if !errors.Is(actual, expected) {
		f.t.Fatalf("error is %v, expected %v", actual, expected)
	}
}

func (f *fixture) expectSuccess(err error) {
	f.t.Helper()
	f.expectError(err, nil)
}

func expectEqual[T comparable](f *fixture, description string, actual, expected []T) {
	f.t.Helper()
	if !slices.Equal(actual, expected) {
		f.t.Fatalf("%s: %v, expected %v", description, actual, expected)
	}
}

// expectReleased checks that each of the extents, and no other, lost one locator.
func (f *fixture) expectReleased(released index.Released, extentIDs ...uint64) {
	f.t.Helper()
	var actual []uint64
	for _, extent := range released {
		actual = append(actual, slices.Repeat([]uint64{extent.ExtentId}, int(extent.Bytes/100))...)
	}
	slices.Sort(actual)
	expectEqual(f, "released extents", actual, extentIDs)
}

func listExtentIDs(locators []*clusterpb.Locator) []uint64 {
	var extentIDs []uint64
	for _, locator := range locators {
		extentIDs = append(extentIDs, locator.ExtentId)
	}
	return extentIDs
}

func (f *fixture) expectReferences(name string, extentIDs ...uint64) {
	f.t.Helper()
	references, err := f.client.GetReferences(f.ctx, makeKeys(name))
	f.expectSuccess(err)
	expectEqual(f, "referenced extents", listExtentIDs(references[0].Locators), extentIDs)
}

func (f *fixture) put(name string, versionID uint64) index.Released {
	f.t.Helper()
	return f.putObject(name, makeObject(versionID))
}

func (f *fixture) putObject(name string, object *indexpb.Object) index.Released {
	f.t.Helper()
	result, err := f.client.Put(f.ctx, makeKey(name), epoch, object, index.Conditions{})
	f.expectSuccess(err)
	return result.Released
}

func (f *fixture) replaceMetadata(name string, versionID uint64, object *indexpb.Object) error {
	_, err := f.client.ReplaceMetadata(f.ctx, makeKey(name), epoch, versionID, object, index.Conditions{})
	return err
}

// expectVersion treats version zero as an absent object.
func (f *fixture) expectVersion(name string, versionID uint64) {
	f.t.Helper()
	object, err := f.client.Get(f.ctx, makeKey(name))
	if (err != nil && !errors.Is(err, index.ErrNotFound)) || object.GetVersionId() != versionID {
		f.t.Fatalf("key %q has version %d and error %v, expected version %d", name, object.GetVersionId(), err, versionID)
	}
}

func (f *fixture) split(names ...string) {
	f.t.Helper()
	f.expectSuccess(f.client.Split(f.ctx, makeKeys(names...)))
}

func (f *fixture) locate(name string) *indexpb.Route {
	f.t.Helper()
	route, err := f.client.Locate(f.ctx, makeKey(name))
	f.expectSuccess(err)
	return route
}

func (f *fixture) listRanges() []*indexpb.RangeStatus {
	f.t.Helper()
	ranges, err := f.client.ListRanges(f.ctx)
	f.expectSuccess(err)
	return ranges
}

func (f *fixture) createUpload(name, uploadID string) {
	f.t.Helper()
	f.expectSuccess(f.client.CreateUpload(f.ctx, makeKey(name), epoch, &indexpb.Upload{UploadId: []byte(uploadID), InitiatedMs: 99}))
}

// putPart writes a part whose one locator is in the extent versionID.
func (f *fixture) putPart(name, uploadID string, number uint32, versionID uint64) (index.Released, error) {
	part := &indexpb.Part{Number: number, VersionId: versionID, Size: 100, Locators: []*clusterpb.Locator{makeLocator(versionID)}}
	return f.client.PutPart(f.ctx, makeKey(name), epoch, []byte(uploadID), part)
}

// listAll returns the keys of all pages of query.
func listAll(ctx context.Context, client *index.Client, query index.ListQuery) ([]string, error) {
	var keys []string
	for {
		entries, truncated, err := client.List(ctx, query)
		if truncated && len(entries) != query.Limit {
			return nil, fmt.Errorf("truncated page has %d entries, expected %d", len(entries), query.Limit)
		}
		for _, entry := range entries {
			keys, query.After = append(keys, entry.Key), entry.Key
		}
		if !truncated {
			return keys, err
		}
	}
}

// expectConsistentReplicas compares the rows of all replicas of every range byte for byte.
func (f *fixture) expectConsistentReplicas() {
	f.t.Helper()
	for _, status := range f.listRanges() {
		f.WaitUntil("all replicas report their checksums", func() bool {
			for _, nodeID := range status.Route.NodeIds {
				if report, err := f.Server(nodeID).Host().CheckConsistency(f.ctx, status.Route.RangeId); err == nil {
					expectEqual(f, "diverged replicas", report.DivergedNodeIDs, nil)
					return len(report.MatchingNodeIDs) == indextest.CellSize
				}
			}
			return false
		})
	}
}
