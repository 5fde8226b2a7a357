package compatibility

import (
	"bytes"
	"errors"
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
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/testcluster"
)

// The archives of release 0.3.0 and later have a second bucket, whose records are repacked. These values never change.
const (
	versionedBucket = "versioned"
	// nullVersionKey is written before versioning is enabled.
	nullVersionKey = "null-version"
	// editedKey has two versions, of which the current one has tags and, from release 0.4.0, a lock.
	editedKey = "edited"
	// deletedKey has a version below a delete marker.
	deletedKey = "deleted"
)

var (
	tags          = []*clusterpb.Tag{{Key: "album", Value: "holiday"}}
	lifecycleRule = &clusterpb.LifecycleRule{Id: "trash", Enabled: true, HasFilterElement: true, Prefix: deletedKey, NoncurrentDays: 30}
	lock          = &object.Lock{
		Mode: clusterpb.RetentionMode_RETENTION_COMPLIANCE, RetainUntilMs: time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC).UnixMilli(), LegalHold: new(true),
	}
)

func writeVersionedBucket(t *testing.T, cluster *testcluster.Cluster) {
	gateway := cluster.Node(0)
	// A repacked extent has a name table only if it holds this much.
	padding, err := gateway.Control.CreateBucket(t.Context(), "padding", "root")
	requireNoError(t, err)
	_, err = gateway.Store.Put(t.Context(), object.Address{BucketID: padding.Id, Key: "padding"}, newContent(make([]byte, 200_000)), metadata, object.Conditions{})
	requireNoError(t, err)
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
		bucket.ObjectLock = &clusterpb.ObjectLockConfiguration{}
	}))
	putVersion(editedKey, 5000)
	edited := putVersion(editedKey, 6000)
	requireNoError(t, gateway.Store.SetTags(t.Context(), edited, tags))
	requireNoError(t, gateway.Store.SetRetention(t.Context(), edited, &object.Lock{Mode: lock.Mode, RetainUntilMs: lock.RetainUntilMs}, object.Conditions{}))
	requireNoError(t, gateway.Store.SetLegalHold(t.Context(), edited, true))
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

func checkVersionedBucket(t *testing.T, cluster *testcluster.Cluster, clusterVersion release.Version) {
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
			if clusterVersion >= release.Release040 {
				checkEncryptionAndLock(t, store, address, version, listed.Key == editedKey && version.Size == 6000)
			}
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

func checkEncryptionAndLock(t *testing.T, store *object.Store, address object.Address, version *object.Object, isLocked bool) {
	var expectedLock *object.Lock
	if isLocked {
		expectedLock = lock
		if err := store.Delete(t.Context(), address, object.Conditions{}); !errors.Is(err, object.ErrLocked) {
			t.Errorf("the deletion of %+v returned %v, expected %v", address, err, object.ErrLocked)
		}
	}
	if !version.IsEncrypted || !proto.Equal(version.Metadata.Lock, expectedLock) {
		t.Errorf("%+v has IsEncrypted %t and lock %v, expected true and %v", address, version.IsEncrypted, version.Metadata.Lock, expectedLock)
	}
}

// checkNameTable deletes a repacked version. The collector counts only that one as garbage if the table yields the other keys.
func checkNameTable(t *testing.T, cluster *testcluster.Cluster, entries []entry) {
	if !slices.ContainsFunc(entries, func(file entry) bool { return bytes.Contains(file.contents, []byte("names.1")) }) {
		t.Fatal("no file of the archive has the label of a name table")
	}
	gateway := cluster.Node(0)
	address := object.Address{BucketID: gateway.Control.Map().FindBucket(versionedBucket).Id, Key: nullVersionKey, VersionID: object.NullVersionID}
	row, err := gateway.Index.Get(t.Context(), index.Key{BucketID: address.BucketID, Name: address.Key})
	requireNoError(t, err)
	locator := row.Locators[0]
	requireNoError(t, gateway.Store.Delete(t.Context(), address, object.Conditions{}))
	deletedMs := time.Now().UnixMilli()
	changeSettings(t, cluster, map[string]string{"epoch_interval": "5s", "collection_interval": "20s", "audit_period": "1m"})
	cluster.WaitUntil(func() error {
		time.Sleep(time.Second)
		extent, err := gateway.Control.GetExtent(t.Context(), locator.ExtentId)
		if err == nil && (extent.MeasuredMs < deletedMs || extent.GarbageBytes != uint64(locator.Length)) {
			err = fmt.Errorf("the extent is %v, expected a measurement after %d with %d bytes of garbage", extent, deletedMs, locator.Length)
		}
		return err
	})
}

func formatTags(tags []*clusterpb.Tag) (text string) {
	for _, tag := range tags {
		text += " " + tag.Key + "=" + tag.Value
	}
	return text
}
