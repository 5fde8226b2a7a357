package expiry

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/indextest"
	"github.com/tristore/tristore/internal/lifecycle"
	"github.com/tristore/tristore/internal/maintenance"
)

const epoch = 1

var key = index.Key{BucketID: 7, Name: "key"}

type discardingTable struct{ cluster.ExtentTable }

func (discardingTable) ReportGarbage([]*clusterpb.ExtentBytes) {}

type wallClock struct{}

func (wallClock) Now() time.Time { return time.Now() }

func (wallClock) IsTimeKnown() bool { return true }

// fixture runs the steps of a scan at day 100 one by one.
type fixture struct {
	*ruleScan
	t *testing.T
}

// runFixture gives the bucket rule, and gives key one version for each of days, oldest first. Its ID is that day.
func runFixture(t *testing.T, rule *clusterpb.LifecycleRule, days []uint64, test func(f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		stores := indextest.New(t, indextest.Options{})
		client, _ := stores.NewClient(nil)
		runner := maintenance.NewRunner(maintenance.Dependencies{
			Source: stores.Source, Table: discardingTable{}, Index: client, Clock: wallClock{}, Logger: slog.New(slog.DiscardHandler),
		})
		defer runner.Close()
		rule.Enabled = true
		bucket := &clusterpb.Bucket{
			Id: key.BucketID, ConfigurationVersion: 1, Versioning: clusterpb.Versioning_VERSIONING_ENABLED, LifecycleRules: lifecycle.Rules{rule},
		}
		f := &fixture{t: t, ruleScan: &ruleScan{
			ruleScheduler: &ruleScheduler{Runner: runner, expirations: runner.NewCounter("expirations", "")},
			bucket:        bucket, configuration: indexpb.NewBucketConfiguration(bucket), now: time.UnixMilli(convertDayToMs(100)),
		}}
		f.requireSuccess(client.ConfigureBucket(t.Context(), bucket))
		for _, day := range days {
			_, err := client.Put(t.Context(), key, epoch, &indexpb.Object{VersionId: day, ModifiedMs: convertDayToMs(day)}, index.Conditions{})
			f.requireSuccess(err)
		}
		test(f)
	})
}

func convertDayToMs(day uint64) int64 { return int64(day) * lifecycle.Day.Milliseconds() }

func (f *fixture) requireSuccess(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) listVersions() []*indexpb.ListedVersion {
	prefix := indexkey.Encode(key.BucketID, key.Name)
	page, _, err := f.Index.ScanVersions(f.t.Context(), index.VersionScan{Prefix: prefix, Limit: versionPageSize}, index.VersionCursor{Key: prefix})
	f.requireSuccess(err)
	return page
}

func (f *fixture) expirePage(page []*indexpb.ListedVersion) (err error) {
	for _, expired := range selectExpirations(&lifecycle.Evaluator{Rules: f.bucket.LifecycleRules, Now: f.now}, page) {
		err = errors.Join(err, f.commitExpiration(f.t.Context(), expired))
	}
	return err
}

func (f *fixture) deleteVersion(versionID uint64) {
	_, _, err := f.Index.DeleteVersion(f.t.Context(), key, epoch, &indexpb.VersionSelector{HasVersionId: true, VersionId: versionID}, index.Conditions{})
	f.requireSuccess(err)
}

func (f *fixture) requireVersionIDs(expected ...uint64) {
	f.t.Helper()
	var actual []uint64
	for _, listed := range f.listVersions() {
		actual = append(actual, listed.Object.VersionId)
	}
	if !slices.Equal(actual, expected) {
		f.t.Fatalf("the version IDs are %v, expected %v", actual, expected)
	}
}

func TestDeletionDuringScanKeepsNewerNoncurrentVersions(t *testing.T) {
	for deletedID, expected := range map[uint64][]uint64{3: {4, 2, 1}, 4: {3, 2, 1}} {
		runFixture(t, &clusterpb.LifecycleRule{NoncurrentDays: 1, NewerNoncurrentVersions: 2}, []uint64{1, 2, 3, 4}, func(f *fixture) {
			page := f.listVersions()
			f.deleteVersion(deletedID)
			f.requireSuccess(f.expirePage(page))
			f.requireVersionIDs(expected...)
		})
	}
}

func TestOneScanExpiresAllDueVersionsOfAKey(t *testing.T) {
	runFixture(t, &clusterpb.LifecycleRule{NoncurrentDays: 30, NewerNoncurrentVersions: 1}, []uint64{1, 2, 3, 69, 99}, func(f *fixture) {
		f.requireSuccess(f.expirePage(f.listVersions()))
		f.requireVersionIDs(99, 69)
	})
}

func TestListingWithWrongTimesExpiresNothing(t *testing.T) {
	runFixture(t, &clusterpb.LifecycleRule{ExpirationDays: 30, NoncurrentDays: 30, UploadDays: 30}, []uint64{1, 70, 71}, func(f *fixture) {
		page := f.listVersions()
		for _, listed := range page {
			listed.Object.ModifiedMs = 1
			listed.NoncurrentSinceMs = 1
		}
		f.requireSuccess(f.expirePage(page))
		f.requireVersionIDs(71, 70, 1)

		uploadID := []byte("upload")
		f.requireSuccess(f.Index.CreateUpload(f.t.Context(), key, epoch, &indexpb.Upload{UploadId: uploadID, InitiatedMs: convertDayToMs(70)}))
		evaluator := lifecycle.Evaluator{Rules: f.bucket.LifecycleRules, Now: f.now}
		rule, expiry := evaluator.EvaluateUpload(&indexpb.ListedUpload{Upload: &indexpb.Upload{InitiatedMs: 1}})
		f.requireSuccess(f.commitExpiration(f.t.Context(), expiration{rule: rule, expiry: expiry, key: key.Name, uploadID: uploadID}))
		_, _, err := f.Index.GetUpload(f.t.Context(), key, uploadID, 0, 1)
		f.requireSuccess(err)
	})
}

func TestScanWithOtherRulesThanTheRangeExpiresNothing(t *testing.T) {
	for name, changeRules := range map[string]func(f *fixture){
		"removed while the scan was paused": func(f *fixture) {
			f.requireSuccess(f.Index.ConfigureBucket(f.t.Context(), &clusterpb.Bucket{Id: key.BucketID, ConfigurationVersion: 2}))
			f.requireSuccess(f.Index.Split(f.t.Context(), []index.Key{key}))
		},
		"wrong copy with the same version": func(f *fixture) {
			f.bucket.LifecycleRules[0].NoncurrentDays = 1
			f.configuration = indexpb.NewBucketConfiguration(f.bucket)
		},
	} {
		runFixture(t, &clusterpb.LifecycleRule{NoncurrentDays: 30}, []uint64{1, 2, 90}, func(f *fixture) {
			page := f.listVersions()
			changeRules(f)
			if err := f.expirePage(page); !errors.Is(err, index.ErrStaleConfiguration) {
				f.t.Errorf("%s: the error is %v, expected %v", name, err, index.ErrStaleConfiguration)
			}
			f.requireVersionIDs(90, 2, 1)
		})
	}
}

type unreachableSource struct{ cluster.Source }

func (unreachableSource) RefreshMap(context.Context) (*cluster.Map, error) {
	return nil, context.DeadlineExceeded
}

func TestScanThatLosesControlExpiresNothing(t *testing.T) {
	runFixture(t, &clusterpb.LifecycleRule{NoncurrentDays: 1}, []uint64{1, 2}, func(f *fixture) {
		dependencies := f.Dependencies
		dependencies.Source = unreachableSource{f.Source}
		f.Runner = maintenance.NewRunner(dependencies)
		defer f.Close()
		f.bucket.ConfigurationVersion = 0 // As in the cached map, which lacks the bucket.
		expirations := selectExpirations(&lifecycle.Evaluator{Rules: f.bucket.LifecycleRules, Now: f.now}, f.listVersions())
		if err := f.commitExpirations(f.t.Context(), expirations); !errors.Is(err, context.DeadlineExceeded) {
			f.t.Errorf("the error is %v, expected %v", err, context.DeadlineExceeded)
		}
		f.requireVersionIDs(2, 1)
	})
}

func TestUploadsOfOneKeyAndRangeAreVisitedOnce(t *testing.T) {
	runFixture(t, &clusterpb.LifecycleRule{}, nil, func(f *fixture) {
		other := index.Key{BucketID: key.BucketID, Name: "other"}
		f.requireSuccess(f.Index.Split(f.t.Context(), []index.Key{other}))
		var creations errgroup.Group
		for number := range uploadPageSize + 1 {
			creations.Go(func() error {
				return f.Index.CreateUpload(f.t.Context(), key, epoch, &indexpb.Upload{UploadId: fmt.Append(nil, number)})
			})
		}
		f.requireSuccess(errors.Join(creations.Wait(), f.Index.CreateUpload(f.t.Context(), other, epoch, &indexpb.Upload{UploadId: []byte("a")})))
		var keys []string
		span := indexkey.Span{End: indexkey.Encode(other.BucketID, other.Name)}
		f.requireSuccess(visitUploads(f.t.Context(), f.Index, indexkey.Encode(key.BucketID, ""), span, func(page []*indexpb.ListedUpload) error {
			for _, listed := range page {
				keys = append(keys, listed.Key)
			}
			return nil
		}))
		if !slices.Equal(keys, slices.Repeat([]string{key.Name}, uploadPageSize+1)) {
			f.t.Errorf("%d uploads of the keys %q were visited, expected %d of %q", len(keys), slices.Compact(keys), uploadPageSize+1, key.Name)
		}
	})
}

func TestOnlyRangesWithTheKeysOfARuleAreDue(t *testing.T) {
	rules := lifecycle.Rules{{Enabled: true, Prefix: "b/"}, {Enabled: true, Prefix: "b/c"}, {Enabled: true, Prefix: "d/"}, {Prefix: "f/"}}
	prefixes := listRulePrefixes(&cluster.Map{Buckets: map[uint64]*clusterpb.Bucket{7: {Id: 7, LifecycleRules: rules}}})
	for bounds, expectedCount := range map[[2]string]int{{"", "b/"}: 0, {"", "b/a"}: 1, {"b/x", "c"}: 1, {"b0", "d/"}: 0, {"a", "e"}: 1, {"e", "g"}: 0} {
		if buckets := findBuckets(prefixes, indexkey.Span{Start: indexkey.Encode(7, bounds[0]), End: indexkey.Encode(7, bounds[1])}); len(buckets) != expectedCount {
			t.Errorf("the range %q has %d buckets with rules, expected %d", bounds, len(buckets), expectedCount)
		}
	}
}
