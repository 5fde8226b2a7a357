package backup_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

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

func TestSlowKeyDelaysNoDeletionOfAnother(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		keys := f.listPartitionKeys(2)
		f.putObject(source, keys[1], "1")
		f.startVersionedReplication(0, false, withMarkers)
		f.failRequests(http.StatusInternalServerError, func(r *http.Request) bool { return r.Method == http.MethodPut })
		f.putObject(source, keys[0], "1")
		time.Sleep(3 * time.Second)
		f.deleteObject(source, keys[1], nil)
		time.Sleep(25 * time.Second)
		f.expectContents(target, map[string][]string{keys[1]: {"1", deleteMarker}})
	})
}

func TestRemovedReplicationCopiesNoLaterUpload(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.addDestination(0, false)
		for round := range 4 { // The gateways' heartbeats bring the map at another time in each.
			configuration := buildReplication(withoutMarkers)
			configuration.Rules[0].Filter.Prefix = new(fmt.Sprint(round))
			require(0, f.putReplication(source, configuration))(f)
			time.Sleep(5*time.Second + time.Duration(round)*250*time.Millisecond)
			require(f.client.DeleteBucketReplication(f.ctx, &s3.DeleteBucketReplicationInput{Bucket: new(source)}))(f)
			var keys []string
			for number := range 16 {
				keys = append(keys, fmt.Sprint(round, "-", number))
			}
			f.putKeys(keys, "1")
			time.Sleep(2 * time.Second)
		}
		f.expectContents(target, map[string][]string{})
	})
}

func TestOutageKeepsNoDeletedKeyInFailureList(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.addDestination(0, false)
		f.startReplication(withoutMarkers)
		f.waitForRecoveryPoint()
		f.putWithHeader(source, "large", "", http.Header{"X-Amz-Meta-Text": {strings.Repeat("x", 2040)}})
		f.waitForJob("replication", "a failed key", func(job adminapi.Job) bool { return len(job.Failures) == 1 })
		f.failurePercent.Store(100)
		f.deleteObject(source, "large", nil)
		f.waitForJob("replication", "an empty failure list", func(job adminapi.Job) bool { return len(job.Failures) == 0 })
	})
}

func TestBacklogIsReadAsBackgroundWork(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.startVersionedReplication(0, false, withoutMarkers)
		f.failurePercent.Store(100)
		f.putObject(source, "key", "content")
		time.Sleep(15 * time.Second)
		f.failurePercent.Store(0)
		f.waitForRecoveryPoint()
		var readCount float64
		for _, nodeIndex := range gatewayIndexes {
			for _, family := range require(f.Node(nodeIndex).Gather())(f) {
				for _, metric := range family.Metric {
					if labels := fmt.Sprint(metric.Label); family.GetName() == "tristore_extent_reads_total" && strings.Contains(labels, `"replication"`) && !strings.Contains(labels, `"client"`) {
						readCount += metric.Counter.GetValue()
					}
				}
			}
		}
		if readCount == 0 {
			f.t.Error("no read had a background class, expected that of the copy")
		}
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

func TestManySlowKeysDelayNoOther(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		const slowKeyCount = 64
		f.startVersionedReplication(0, false, withoutMarkers)
		keys := f.listPartitionKeys(1 + slowKeyCount)
		fastKey, slowKeys := keys[0], keys[1:]
		var slowRequestCount atomic.Int32
		f.failRequests(http.StatusGatewayTimeout, func(r *http.Request) bool {
			if key, _ := parseTargetKey(r); r.Method != http.MethodPut || !slices.Contains(slowKeys, key) {
				return false
			}
			slowRequestCount.Add(1)
			timing.Sleep(r.Context(), 45*time.Second)
			return true
		})
		f.putKeys(slowKeys, "slow")
		f.waitForJob("replication", "the uploads of the slow keys", func(adminapi.Job) bool { return slowRequestCount.Load() >= slowKeyCount })
		f.putObject(source, fastKey, "fast")
		time.Sleep(10 * time.Second)
		f.expectContents(target, map[string][]string{fastKey: {"fast"}})
	})
}

// The target answers one upload each 500 ms, as over a saturated link.
func TestSteadySlowUploadsOpenNoFurtherRequests(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.startVersionedReplication(0, false, withoutMarkers)
		link := time.NewTicker(500 * time.Millisecond)
		defer link.Stop()
		var openCount atomic.Int32
		f.setInterceptor(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
			if r.Method == http.MethodPut {
				openCount.Add(1)
				defer openCount.Add(-1)
				select {
				case <-link.C:
				case <-r.Context().Done():
				}
			}
			next.ServeHTTP(w, r)
		})
		f.putKeys(f.listPartitionKeys(150), "1")
		time.Sleep(8 * time.Second)
		if count := openCount.Load(); count > 64 {
			f.t.Errorf("%d uploads are open, expected at most 64", count)
		}
	})
}
