package backup_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

// The follower loses its failure list and its pending work in the crash, and finds the newest version at the target.
func TestSkippedVersionIsReportedAfterRestartOfItsTask(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.setVersioning(source, types.BucketVersioningStatusEnabled)
		f.addDestination(0, false)
		f.startReplication(withoutMarkers)
		f.putObject(source, "key", "1")
		f.waitForRecoveryPoint()
		time.Sleep(15 * time.Second) // The followers store their cursors.
		rejected := &s3.PutObjectInput{Bucket: new(source), Key: new("key"), Metadata: map[string]string{"text": strings.Repeat("x", 2040)}}
		rejectedID := require(f.client.PutObject(f.ctx, rejected))(f).VersionId
		f.putObject(source, "key", "3")
		for deadline := time.Now().Add(time.Minute); !slices.Contains(f.readHistories(target, describeContent)["key"], "3"); {
			if time.Now().After(deadline) {
				f.t.Fatal("timeout while waiting for the copy of the newest version")
			}
		}
		f.Crash(f.ListNodes()...)
		f.Start(f.ListNodes()...)
		f.WaitUntilReady()
		f.http.CloseIdleConnections()
		if job := f.waitForRecoveryPoint(); !strings.Contains(job.Failures["key"], "MetadataTooLarge") {
			f.t.Errorf("the failures are %v, expected MetadataTooLarge for the version that the target lacks", job.Failures)
		}

		f.deleteObject(source, "key", rejectedID)
		f.putObject(source, "key", "4")
		if job := f.waitForRecoveryPoint(); len(job.Failures) > 0 {
			f.t.Errorf("the failures are %v after the deletion of the rejected version, expected none", job.Failures)
		}
		f.expectContents(target, map[string][]string{"key": {"1", "3", "4"}})
		f.expectEqualToSource(f.restore())
	})
}
