package systembucket_test

import (
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/systembucket"
	"github.com/tristore/tristore/internal/systembucket/systembuckettest"
	"github.com/tristore/tristore/internal/testcluster"
)

// checkContract calls wait between its writes and its reads.
func checkContract(t *testing.T, bucket systembucket.Bucket, wait func()) {
	ctx := t.Context()
	expectError := func(expected error, key string, conditions object.Conditions) string {
		t.Helper()
		etag, err := bucket.Put(ctx, key, []byte("first"), conditions)
		if !errors.Is(err, expected) {
			t.Fatalf("Put of %q with %+v returned %v, expected %v", key, conditions, err, expected)
		}
		return etag
	}
	firstETag := expectError(nil, "a/1", object.Conditions{IfAbsent: true})
	expectError(nil, "a/2", object.Conditions{})
	expectError(object.ErrPreconditionFailed, "a/1", object.Conditions{IfAbsent: true})
	expectError(object.ErrNoSuchKey, "a/3", object.Conditions{IfMatch: firstETag})
	secondETag, err := bucket.Put(ctx, "a/1", []byte("second"), object.Conditions{IfMatch: firstETag})
	if err != nil {
		t.Fatal(err)
	}
	expectError(object.ErrPreconditionFailed, "a/1", object.Conditions{IfMatch: firstETag})
	wait()
	if content, etag, err := bucket.Get(ctx, "a/1"); string(content) != "second" || etag != secondETag || err != nil {
		t.Errorf("Get returned %q, %q, %v", content, etag, err)
	}
	if content, err := bucket.GetRange(ctx, "a/1", 3, 100); string(content) != "ond" || err != nil {
		t.Errorf("GetRange returned %q, %v", content, err)
	}
	if page, err := bucket.List(ctx, "a/", "", 1); len(page.Entries) != 1 || !page.IsTruncated || err != nil {
		t.Errorf("List returned %+v, %v", page, err)
	}
	if err := errors.Join(bucket.Delete(ctx, "a/1"), bucket.Delete(ctx, "a/1")); err != nil {
		t.Error(err)
	}
	if _, _, err := bucket.Get(ctx, "a/1"); !errors.Is(err, object.ErrNoSuchKey) {
		t.Errorf("Get after Delete returned %v", err)
	}
}

func TestMemoryFollowsContract(t *testing.T) {
	checkContract(t, systembuckettest.NewMemory(), func() {})
}

func TestObjectsSurviveCollectionAndMetadataRecovery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := testcluster.New(t, testcluster.Options{NodesPerSite: 3, DrivesPerNode: 2, Log: io.Discard, Settings: map[string]string{
			"extent_max_age": "2s", "epoch_interval": "2s", "collection_interval": "2s",
		}})
		checkContract(t, c.Node(0).SystemBucket, func() { time.Sleep(30 * time.Second) })
		time.Sleep(10 * time.Second)
		c.WipeIndexDisks(c.ListNodes()...)
		c.Start(c.ListNodes()...)
		client := c.NewRecoveryClient()
		defer client.Close()
		if _, err := client.Recover(t.Context()); err != nil {
			t.Fatal(err)
		}
		c.WaitUntilReady()
		if content, _, err := c.Node(0).SystemBucket.Get(t.Context(), "a/2"); string(content) != "first" || err != nil {
			t.Errorf("Get after the recovery returned %q, %v", content, err)
		}
		if m, err := c.Node(0).Control.RefreshMap(t.Context()); err != nil || m.CountBuckets() != 1 {
			t.Errorf("the map has the buckets %v (error %v), expected only %s", m.Buckets, err, testcluster.Bucket)
		}
	})
}
