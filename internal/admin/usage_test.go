package admin_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/testcluster"
)

func TestBucketUsageFollowsWritesSplitsAndFailovers(t *testing.T) {
	runCluster(t, testcluster.Options{}, func(f *fixture) {
		expected := adminapi.Bucket{Name: testcluster.Bucket, Owner: "root", ObjectCount: objectCount, ObjectBytes: objectCount * 50_000, Complete: true}
		requireUsage := func() {
			f.t.Helper()
			if actual := call(f, adminapi.ListBuckets, adminapi.Empty{}).Buckets; len(actual) != 1 || actual[0] != expected {
				f.t.Fatalf("the usage is %+v, expected %+v", actual, expected)
			}
		}
		requireUsage()
		call(f, adminapi.SplitRanges, adminapi.SplitRequest{Bucket: testcluster.Bucket, Keys: []string{"key-3", "key-7"}})
		time.Sleep(2 * time.Second)
		requireUsage()

		f.Kill(f.ListSite(0)...)
		time.Sleep(15 * time.Second)
		writer := f.NewS3Client(5)
		writer.Put("key-1", 1, 10)
		writer.Delete("key-8")
		expected.ObjectCount--
		expected.ObjectBytes -= 2*50_000 - 10
		requireUsage()
	})
}

func TestTrafficIncludesRequestsBetweenPolls(t *testing.T) {
	runCluster(t, testcluster.Options{}, func(f *fixture) {
		call(f, adminapi.GetTraffic, adminapi.Empty{})
		startTime := time.Now()
		time.Sleep(3 * time.Second)
		reader := f.NewS3Client(3, 4)
		for index := range objectCount {
			reader.Get(fmt.Sprint("key-", index))
		}
		time.Sleep(3 * time.Second)
		operations := call(f, adminapi.GetTraffic, adminapi.Empty{}).Operations
		if len(operations) != 1 || math.Round(operations[0].RequestsPerSecond*time.Since(startTime).Seconds()) != objectCount {
			f.t.Errorf("the traffic of %d GETs in %v is %+v", objectCount, time.Since(startTime), operations)
		}
	})
}

func TestRefusedUploadsCountAsRequestsWithoutLatency(t *testing.T) {
	runCluster(t, testcluster.Options{}, func(f *fixture) {
		writer := f.NewS3Client(0)
		for _, nodeIndex := range f.ListNodes() {
			for _, drive := range f.Disks(nodeIndex).Drives {
				drive.Fail()
			}
		}
		time.Sleep(10 * time.Second)
		call(f, adminapi.GetTraffic, adminapi.Empty{})
		status := writer.Put("refused", 1, 50_000).Status
		uploads := call(f, adminapi.GetTraffic, adminapi.Empty{}).Uploads
		if uploads == nil || uploads.RequestsPerSecond == 0 || uploads.ErrorsPerSecond != uploads.RequestsPerSecond || uploads.P50Seconds != 0 {
			f.t.Errorf("the uploads are %+v after one PUT with status %d, expected a request and an error without latency", uploads, status)
		}
	})
}
