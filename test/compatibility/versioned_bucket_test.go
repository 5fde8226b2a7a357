package compatibility

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/testcluster"
)

// The archives of release 0.3.0 and later have a second bucket, whose records are repacked. These values never change.
const (
	versionedBucket = "versioned"
	// nullVersionKey is written before versioning is enabled.
	nullVersionKey = "null-version"
	// editedKey has two versions, of which the current one has tags.
	editedKey = "edited"
	// deletedKey has a version below a delete marker.
	deletedKey = "deleted"
)

var (
	tags          = []*clusterpb.Tag{{Key: "album", Value: "holiday"}}
	lifecycleRule = &clusterpb.LifecycleRule{Id: "trash", Enabled: true, HasFilterElement: true, Prefix: deletedKey, NoncurrentDays: 30}
)

func writeVersionedBucket(t *testing.T, cluster *testcluster.Cluster) {
	gateway := cluster.Node(0)
	bucket, err := gateway.Control.CreateBucket(t.Context(), versionedBucket, "root")
	requireNoError(t, err)
	putVersion := func(key string, size int) object.Address {
		address := object.Address{BucketID: bucket.Id, Key: key}
		content := newContent(storedObject{key, []int{size}}.generateContent())
		content.VersionID = uint64(size)
		_, err := gateway.Store.Put(t.Context(), address, content, metadata, object.Conditions{})
		requireNoError(t, err)
		return address
	}
	putVersion(nullVersionKey, 4000)
	requireNoError(t, gateway.Store.ConfigureBucket(t.Context(), bucket.Id, func(bucket *clusterpb.Bucket) {
		bucket.Versioning = clusterpb.Versioning_VERSIONING_ENABLED
		bucket.LifecycleRules = []*clusterpb.LifecycleRule{lifecycleRule}
		bucket.Tags = tags
	}))
	putVersion(editedKey, 5000)
	_, taggingErr := gateway.Store.SetTags(t.Context(), putVersion(editedKey, 6000), tags)
	requireNoError(t, taggingErr)
	requireNoError(t, gateway.Store.Delete(t.Context(), putVersion(deletedKey, 7000), object.Conditions{}))

	changeSettings(t, cluster, map[string]string{"extent_max_age": "30s", "epoch_interval": "5s", "collection_interval": "1s", "repack_age": "1s"})
	cluster.WaitUntil(func() error {
		time.Sleep(time.Second)
		return checkRepacked(t, cluster, bucket.Id)
	})
	changeSettings(t, cluster, map[string]string{"extent_max_age": "10m", "epoch_interval": "30s", "collection_interval": "100h", "repack_age": "6h"})
}

func changeSettings(t *testing.T, cluster *testcluster.Cluster, values map[string]string) {
	_, err := adminapi.ChangeSettings.Call(t.Context(), cluster.NewAdminClient(0), adminapi.Settings{Values: values})
	requireNoError(t, err)
}

// checkRepacked requires that two objects that were written in sequence share a stripe with local parity.
func checkRepacked(t *testing.T, cluster *testcluster.Cluster, bucketID uint64) error {
	getLocator := func(key string) *clusterpb.Locator {
		row, err := cluster.Node(0).Index.Get(t.Context(), index.Key{BucketID: bucketID, Name: key})
		requireNoError(t, err)
		return row.Locators[0]
	}
	first := getLocator(nullVersionKey)
	second := getLocator(editedKey)
	if first.ExtentId != second.ExtentId || first.StripeBlock != second.StripeBlock || !erasure.Geometry(first.Geometry).HasLocalParity() {
		return fmt.Errorf("the locators are %v and %v, expected one stripe with local parity", first, second)
	}
	return nil
}

func checkVersionedBucket(t *testing.T, cluster *testcluster.Cluster) {
	bucket := cluster.Node(0).Control.Map().FindBucket(versionedBucket)
	if bucket.GetVersioning() != clusterpb.Versioning_VERSIONING_ENABLED || formatTags(bucket.Tags) != formatTags(tags) ||
		len(bucket.LifecycleRules) != 1 || !proto.Equal(bucket.LifecycleRules[0], lifecycleRule) {
		t.Fatalf("the bucket is %v, expected versioning, tags %v and rule %v", bucket, tags, lifecycleRule)
	}
	requireNoError(t, checkRepacked(t, cluster, bucket.Id))
	store := cluster.Node(0).Store
	page, err := store.ListVersions(t.Context(), object.ListQuery{BucketID: bucket.Id, Limit: 100})
	requireNoError(t, err)
	var actual []string
	for _, listed := range page.Entries {
		description := "marker"
		if !listed.IsDeleteMarker {
			address := object.Address{BucketID: bucket.Id, Key: listed.Key, VersionID: listed.VersionID}
			version := checkContent(t, store, address, storedObject{listed.Key, []int{int(listed.Size)}}.generateContent())
			description = fmt.Sprint(version.Size, formatTags(version.Metadata.Tags))
		}
		actual = append(actual, fmt.Sprintf("%s %s null=%t", listed.Key, description, listed.VersionID == object.NullVersionID))
	}
	expected := []string{
		"deleted marker null=false", "deleted 7000 null=false",
		"edited 6000 album=holiday null=false", "edited 5000 null=false",
		"null-version 4000 null=true",
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("the versions are %q, expected %q", actual, expected)
	}
}

func formatTags(tags []*clusterpb.Tag) (text string) {
	for _, tag := range tags {
		text += " " + tag.Key + "=" + tag.Value
	}
	return text
}
