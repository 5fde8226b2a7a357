package backup_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/test/filesearch/clustersearch"
	"github.com/tristore/tristore/test/filesearch/forensics"
)

// listRecoverableTexts returns those of texts that the drives yield to the master key.
func (f *fixture) listRecoverableTexts(texts []string) []string {
	var drives forensics.Drives
	require(0, clustersearch.VisitFiles(f.Cluster, drives.AddFile))(f)
	plaintext := drives.Decrypt(f.GetMasterKey())
	return slices.DeleteFunc(slices.Clone(texts), func(text string) bool { return !drives.Contains(text) && !bytes.Contains(plaintext, []byte(text)) })
}

func (f *fixture) deleteAllVersions(bucket string) {
	page := require(f.client.ListObjectVersions(f.ctx, &s3.ListObjectVersionsInput{Bucket: &bucket}))(f)
	for _, version := range page.Versions {
		f.deleteObject(bucket, *version.Key, version.VersionId)
	}
	for _, marker := range page.DeleteMarkers {
		f.deleteObject(bucket, *marker.Key, marker.VersionId)
	}
}

func (f *fixture) getErasure() adminapi.Erasure {
	return require(adminapi.GetErasure.Call(f.ctx, f.admin, adminapi.Empty{}))(f)
}

func (f *fixture) shortenErasure() {
	require(adminapi.ChangeSettings.Call(f.ctx, f.admin, adminapi.Settings{Values: map[string]string{
		"extent_max_age": "4s", "epoch_interval": "2s", "collection_interval": "2s", "quarantine_period": "1s", "feed_retention": "10s",
	}}))(f)
}

func (f *fixture) runErasure() {
	require(adminapi.StartErasure.Call(f.ctx, f.admin, adminapi.Empty{}))(f)
	f.WaitUntil(func() error {
		time.Sleep(time.Second)
		if remaining := f.getErasure().Remaining; len(remaining) > 0 {
			return fmt.Errorf("the erasure is incomplete in %v", remaining)
		}
		return nil
	})
}

// The keys are the last one of an inventory, the last one of a scan's second pass, and a failed key of a former replication.
func TestErasureLeavesNoKeyInTheRecordsOfJobs(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		const listedKey, markedKey, failedKey, formerSource, formerTarget = "p/ERASED-LISTED", "z/ERASED-MARKED", "ERASED-FAILED", "former-source", "former-target"
		keys := []string{listedKey, markedKey, failedKey}
		f.shortenErasure()
		f.setVersioning(source, types.BucketVersioningStatusEnabled)
		f.createBucket(formerSource)
		f.createBucket(formerTarget)
		f.putObject(source, listedKey, "content")
		f.putObject(source, markedKey, "content")
		f.deleteObject(source, markedKey, nil)
		require(f.client.PutObject(f.ctx, &s3.PutObjectInput{Bucket: new(formerSource), Key: new(failedKey), Metadata: map[string]string{"text": strings.Repeat("x", 2040)}}))(f)
		f.addDestination(10*time.Second, false)
		f.startReplication(withMarkers)
		formerReplication := buildReplication(withoutMarkers)
		formerReplication.Rules[0].Destination.Bucket = new("arn:aws:s3:::" + formerTarget)
		require(0, f.putReplication(formerSource, formerReplication))(f)
		require(0, f.putInventory(buildInventory("usage", types.InventoryFormatCsv)))(f)
		f.readInventory("usage")
		time.Sleep(25 * time.Second)
		require(f.client.DeleteBucketReplication(f.ctx, &s3.DeleteBucketReplicationInput{Bucket: new(formerSource)}))(f)
		for _, bucket := range []string{source, target, formerSource} {
			f.deleteAllVersions(bucket)
		}
		if found := f.listRecoverableTexts(keys); !slices.Equal(found, keys) {
			f.t.Fatalf("before the erasure, the drives yield %q, expected %q", found, keys)
		}
		f.runErasure()
		if found := f.listRecoverableTexts(keys); len(found) > 0 {
			f.t.Errorf("after the erasure, the drives yield %q", found)
		}
		copies := f.getErasure().Copies
		if len(copies) != 2 || copies[0].Name != target+"/reports/"+source+"/usage/" || copies[1].Name != source {
			f.t.Errorf("the copies are %v, expected the inventory and the replication", copies)
		}
	})
}
