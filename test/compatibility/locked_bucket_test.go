package compatibility

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/aws-sdk-go-v2/service/sts"

	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/extent/nametable"
	"github.com/tristore/tristore/internal/extent/reader"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/jobs/jobspb"
	"github.com/tristore/tristore/internal/testcluster"
)

// The archives of real processes from release 0.5.0 on have a bucket with Object Lock, a policy, a feed, a replication
// and an inventory. Only scripts/write-release-archive writes it. These values never change.
const (
	lockedBucket = "locked"
	// targetBucket receives the copies of the keys with the prefix "replicated/", and the inventories.
	targetBucket = "target"
	// readerRole may read the keys below the name of its session.
	readerRole = "arn:aws:iam::root:role/reader"
	// deniedKey cannot be written, because of the bucket's policy.
	deniedKey = "denied"
)

var (
	// repackedObject has a retention in governance mode, and its key is in a name table.
	repackedObject = storedObject{"repacked", []int{1_300_000}}
	// heldObject has a legal hold, and the bucket's default retention in compliance mode.
	heldObject = storedObject{"replicated/held", []int{40_000}}
)

// newClients returns clients of the first gateway.
func newClients(cluster *testcluster.Cluster, credentials aws.Credentials) (*s3.Client, *sts.Client) {
	config := aws.Config{
		BaseEndpoint: new("http://" + cluster.Config.Nodes[0].S3Address), Region: cluster.Config.Region,
		HTTPClient:  &http.Client{Transport: &http.Transport{DialContext: cluster.Dial, DisableKeepAlives: true}},
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) { return credentials, nil }),
	}
	return s3.NewFromConfig(config, func(options *s3.Options) { options.UsePathStyle = true }), sts.NewFromConfig(config)
}

func newRootClients(cluster *testcluster.Cluster) (*s3.Client, *sts.Client) {
	return newClients(cluster, aws.Credentials{AccessKeyID: cluster.RootKey.AccessKey, SecretAccessKey: cluster.RootKey.SecretKey})
}

func downloadObject(t *testing.T, client *s3.Client, bucketName string, stored storedObject) *s3.GetObjectOutput {
	output, err := client.GetObject(t.Context(), &s3.GetObjectInput{Bucket: &bucketName, Key: &stored.key})
	requireNoError(t, err)
	content, err := io.ReadAll(output.Body)
	requireNoError(t, errors.Join(err, output.Body.Close()))
	if !bytes.Equal(content, stored.generateContent()) || output.Metadata["camera"] != "X100" || output.ServerSideEncryption != types.ServerSideEncryptionAes256 {
		t.Errorf("key %q has %d bytes, metadata %v and encryption %q, expected the archived content and metadata, and AES256", stored.key, len(content), output.Metadata, output.ServerSideEncryption)
	}
	return output
}

func expectAccessDenied(t *testing.T, request string, err error) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), "AccessDenied") {
		t.Errorf("%s returned %v, expected AccessDenied", request, err)
	}
}

func checkLockedBucket(t *testing.T, cluster *testcluster.Cluster) {
	checkLocks(t, cluster)
	checkPolicies(t, cluster)
	checkNameTable(t, cluster)
}

func checkLocks(t *testing.T, cluster *testcluster.Cluster) {
	client, _ := newRootClients(cluster)
	repacked, held := downloadObject(t, client, lockedBucket, repackedObject), downloadObject(t, client, lockedBucket, heldObject)
	actual := fmt.Sprintf("%s until %s, %s for %d years with hold %s", repacked.ObjectLockMode, aws.ToTime(repacked.ObjectLockRetainUntilDate).Format(time.RFC3339),
		held.ObjectLockMode, aws.ToTime(held.ObjectLockRetainUntilDate).Sub(*held.LastModified)/(365*24*time.Hour), held.ObjectLockLegalHoldStatus)
	if expected := "GOVERNANCE until 2100-01-01T00:00:00Z, COMPLIANCE for 50 years with hold ON"; actual != expected {
		t.Errorf("the locks are %q, expected %q", actual, expected)
	}
	for key, versionID := range map[string]*string{repackedObject.key: repacked.VersionId, heldObject.key: held.VersionId} {
		_, err := client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: new(lockedBucket), Key: &key, VersionId: versionID})
		expectAccessDenied(t, "the deletion of "+key, err)
	}
}

func checkPolicies(t *testing.T, cluster *testcluster.Cluster) {
	client, stsClient := newRootClients(cluster)
	_, err := client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: new(lockedBucket), Key: new(deniedKey)})
	expectAccessDenied(t, "a PUT that the bucket's policy denies", err)

	session, err := stsClient.AssumeRole(t.Context(), &sts.AssumeRoleInput{RoleArn: new(readerRole), RoleSessionName: new("replicated")})
	requireNoError(t, err)
	issued := session.Credentials
	client, _ = newClients(cluster, aws.Credentials{AccessKeyID: *issued.AccessKeyId, SecretAccessKey: *issued.SecretAccessKey, SessionToken: *issued.SessionToken})
	downloadObject(t, client, lockedBucket, heldObject)
	_, err = client.GetObject(t.Context(), &s3.GetObjectInput{Bucket: new(lockedBucket), Key: &repackedObject.key})
	expectAccessDenied(t, "a GET outside the role's policy", err)
}

func checkNameTable(t *testing.T, cluster *testcluster.Cluster) {
	gateway := cluster.Node(0)
	bucketID := gateway.Control.Map().FindBucket(lockedBucket).Id
	row, err := gateway.Index.Get(t.Context(), index.Key{BucketID: bucketID, Name: repackedObject.key})
	requireNoError(t, err)
	extentRow, err := gateway.Control.GetExtent(t.Context(), row.Locators[0].ExtentId)
	requireNoError(t, err)
	extentReader := reader.New(reader.Config{Dependencies: extent.Dependencies{Source: gateway.Control, Table: gateway.Control, Drives: gateway.Drives}})
	defer extentReader.Close()
	var names []nametable.Name
	requireNoError(t, extentReader.ScanExtent(t.Context(), extentRow, func(entry format.RecordEntry) error {
		reference, isUnnamed := nametable.ParseReference(entry.Owner)
		if !isUnnamed {
			return nil
		}
		table, _, err := nametable.ReadCurrent(t.Context(), extentReader, gateway.Control, extentRow, reference)
		if err == nil {
			entry, err = table.Resolve(entry)
		}
		names = append(names, nametable.Name{BucketID: entry.BucketID, Key: entry.Key})
		return err
	}))
	if expected := (nametable.Name{BucketID: bucketID, Key: repackedObject.key}); !slices.Contains(names, expected) {
		t.Errorf("the unnamed records have the names %v, expected %v", names, expected)
	}
}

// checkFeed must precede a recovery, which resets the feed.
func checkFeed(t *testing.T, cluster *testcluster.Cluster) {
	gateway := cluster.Node(0)
	bucketID := gateway.Control.Map().FindBucket(lockedBucket).Id
	cursor, err := gateway.Feeds.GetOldestCursor(t.Context(), bucketID)
	requireNoError(t, err)
	page, err := gateway.Feeds.Read(t.Context(), bucketID, cursor, 100, 0)
	requireNoError(t, err)
	var actual []string
	for _, event := range page.Events {
		actual = append(actual, fmt.Sprint(event.Kind, " ", event.Key))
	}
	if expected := []string{"CREATED replicated/held", "LEGAL_HOLD_CHANGED replicated/held"}; !slices.Equal(actual, expected) {
		t.Errorf("the feed has the events %q, expected %q", actual, expected)
	}
}

func sumJobCounts(t *testing.T, cluster *testcluster.Cluster, name string) (sum int64) {
	bucket := cluster.Node(0).SystemBucket
	page, err := bucket.List(t.Context(), "jobs/", "", 1000)
	requireNoError(t, err)
	for _, listed := range page.Entries {
		var record jobspb.Record
		content, _, err := bucket.Get(t.Context(), listed.Key)
		requireNoError(t, errors.Join(err, record.UnmarshalVT(content)))
		sum += record.Progress.GetCounts()[name]
	}
	return sum
}

// checkJobs requires that the replication continues, and that neither it nor the inventory repeats its archived work.
func checkJobs(t *testing.T, cluster *testcluster.Cluster) {
	client, _ := newRootClients(cluster)
	const newKey = "replicated/new"
	_, err := client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: new(lockedBucket), Key: new(newKey)})
	requireNoError(t, err)
	cluster.WaitUntil(func() error {
		time.Sleep(time.Second)
		if count := sumJobCounts(t, cluster, "copied_versions"); count != 2 {
			return fmt.Errorf("the records of the jobs count %d copied versions, expected the archived one and key %q", count, newKey)
		}
		return nil
	})
	downloadObject(t, client, targetBucket, heldObject)
	_, err = client.GetBucketInventoryConfiguration(t.Context(), &s3.GetBucketInventoryConfigurationInput{Bucket: new(lockedBucket), Id: new("usage")})
	requireNoError(t, err)
	listing, err := client.ListObjectVersions(t.Context(), &s3.ListObjectVersionsInput{Bucket: new(targetBucket)})
	requireNoError(t, err)
	for _, suffix := range []string{heldObject.key, newKey, "manifest.checksum"} {
		versions := slices.DeleteFunc(slices.Clone(listing.Versions), func(version types.ObjectVersion) bool { return !strings.HasSuffix(*version.Key, suffix) })
		if len(versions) != 1 {
			t.Errorf("the target has %d versions of keys that end with %q, expected 1", len(versions), suffix)
		}
	}
}
