package backup_test

import (
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/jobs"
	"github.com/tristore/tristore/internal/timing"
)

func TestRefusedKeysBeyondFailureListDelayNoOther(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.startVersionedReplication(0, false, withoutMarkers)
		keys := f.listPartitionKeys(jobs.MaxFailures + 11)
		acceptedKey, refusedKeys := keys[0], keys[1:]
		f.failRequests(http.StatusForbidden, func(r *http.Request) bool {
			key, _ := parseTargetKey(r)
			return r.Method == http.MethodPut && slices.Contains(refusedKeys, key)
		})
		f.putKeys(refusedKeys, "1")
		time.Sleep(20 * time.Second)
		f.putObject(source, acceptedKey, "1")
		time.Sleep(3 * time.Second)
		f.expectContents(target, map[string][]string{acceptedKey: {"1"}})
	})
}

func TestSlowKeyDelaysNoOtherAndIsListedInTime(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.startVersionedReplication(0, false, withoutMarkers)
		keys := f.listPartitionKeys(2)
		f.failRequests(http.StatusGatewayTimeout, func(r *http.Request) bool {
			key, _ := parseTargetKey(r)
			return key == keys[0] && r.Method == http.MethodPut && timing.Sleep(r.Context(), 45*time.Second)
		})
		startTime := time.Now()
		for _, key := range keys {
			f.putObject(source, key, "1")
			time.Sleep(3 * time.Second)
		}
		f.expectContents(target, map[string][]string{keys[1]: {"1"}})
		time.Sleep(20 * time.Second)
		if job := findJob(f.getStatus(), "replication"); job.CompleteUntil.After(startTime.Add(time.Second)) {
			f.t.Errorf("the recovery point is %v, and a key is pending since %v", job.CompleteUntil, startTime)
		}
		f.waitForJob("replication", "a failed key", func(job adminapi.Job) bool { return job.Failures[keys[0]] != "" })
	})
}

func TestOtherSpellingOfURLKeepsReplicationRunning(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.startVersionedReplication(0, false, withoutMarkers)
		require(adminapi.AddDestination.Call(f.ctx, f.admin, adminapi.Destination{
			Name: "backup", S3URL: "http://" + proxyAddress + "/", AccessKey: f.RootKey.AccessKey, Secret: f.RootKey.SecretKey, Replace: true,
		}))(f)
		time.Sleep(3 * time.Second)
		f.putObject(source, "key", "1")
		time.Sleep(3 * time.Second)
		f.expectContents(target, map[string][]string{"key": {"1"}})
	})
}

func TestEveryUploadKeepsItsCondition(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		keys := f.listPartitionKeys(2)
		f.putObject(source, keys[1], "1")
		f.startVersionedReplication(0, false, withMarkers)
		f.deleteObject(source, keys[1], nil)
		f.waitForJob("deletions", "the delete marker", func(job adminapi.Job) bool { return job.Counts["delete_markers"] == 1 })
		var unconditionalCount atomic.Int32
		f.failRequests(http.StatusNotImplemented, func(r *http.Request) bool {
			key, _ := parseTargetKey(r)
			if key == keys[1] && r.Method == http.MethodPut && r.Header.Get("If-Match")+r.Header.Get("If-None-Match") == "" {
				unconditionalCount.Add(1)
			}
			return key == keys[0] && r.Method == http.MethodPut
		})
		for _, key := range []string{keys[0], keys[1], keys[1]} {
			f.putObject(source, key, "2")
			time.Sleep(3 * time.Second)
		}
		f.expectContents(target, map[string][]string{keys[1]: {"1", "2", "2"}})
		if count := unconditionalCount.Load(); count > 0 {
			f.t.Errorf("%d uploads had no condition, expected none above a delete marker or after the 501 of another key", count)
		}
	})
}
