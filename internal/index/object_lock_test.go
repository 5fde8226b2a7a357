package index_test

import (
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/indextest"
)

func makeRetention(untilMs int64) *indexpb.ObjectLock {
	return &indexpb.ObjectLock{Mode: clusterpb.RetentionMode_RETENTION_GOVERNANCE, RetainUntil: &indexpb.ClockReading{TimeMs: untilMs, MeasuredMs: untilMs}}
}

func (f *fixture) enableObjectLock() *clusterpb.Bucket {
	f.t.Helper()
	f.configureBucket(1, versioningEnabled)
	bucket := &clusterpb.Bucket{Id: bucketID, ConfigurationVersion: 2, Versioning: versioningEnabled, ObjectLock: new(clusterpb.ObjectLockConfiguration)}
	f.expectSuccess(f.client.ConfigureBucket(f.ctx, bucket))
	return bucket
}

func TestExpiryRespectsALockThatFollowedItsScan(t *testing.T) {
	runFixture(t, indextest.Options{}, func(f *fixture) {
		configuration := indexpb.NewBucketConfiguration(f.enableObjectLock())
		expire := func(examined *indexpb.Object) error {
			expiry := &indexpb.Expiry{
				Action: indexpb.Expiry_NONCURRENT_VERSION, ConfigurationVersion: configuration.Version, LifecycleRulesDigest: configuration.LifecycleRulesDigest,
			}
			_, err := f.client.ExpireVersion(f.ctx, makeKey("m"), epoch, expiry, examined, nil)
			return err
		}
		f.put("m", 1)
		f.put("m", 2)
		for _, untilMs := range []int64{1000, 1001} {
			examined := f.listKeyVersions("m")[1].Object
			f.expectSuccess(f.client.SetRetention(f.ctx, makeKey("m"), epoch, examined.Selector(), makeRetention(untilMs), index.Conditions{}))
			f.expectError(expire(examined), index.ErrLocked)
		}
		examined := f.listKeyVersions("m")[1].Object
		f.expectSuccess(f.client.SetLegalHold(f.ctx, makeKey("m"), epoch, examined.Selector(), true))
		f.expectError(expire(examined), index.ErrLocked)
		f.expectSuccess(f.client.SetLegalHold(f.ctx, makeKey("m"), epoch, examined.Selector(), false))
		f.expectSuccess(expire(examined))
	})
}

// A recovered control can send a later configuration that lacks object lock.
func TestLockedNullVersionSurvivesAConfigurationThatSuspendsVersioning(t *testing.T) {
	runFixture(t, indextest.Options{}, func(f *fixture) {
		f.put("m", 1)
		f.enableObjectLock()
		f.expectSuccess(f.client.SetLegalHold(f.ctx, makeKey("m"), epoch, nil, true))
		f.configureBucket(3, versioningSuspended)
		f.put("m", 2)
		_, _, err := f.client.DeleteVersion(f.ctx, makeKey("m"), epoch, new(indexpb.VersionSelector), index.Conditions{BypassesGovernance: true})
		f.expectError(err, index.ErrLocked)
	})
}

func TestBucketWithoutObjectLockStoresNoLock(t *testing.T) {
	runFixture(t, indextest.Options{}, func(f *fixture) {
		f.configureBucket(1, versioningEnabled)
		locked := makeObject(1)
		locked.Lock = makeRetention(1000)
		_, err := f.client.Put(f.ctx, makeKey("m"), epoch, locked.CloneVT(), index.Conditions{})
		f.expectError(err, index.ErrObjectLockDisabled)
		f.expectSuccess(f.client.RestoreVersion(f.ctx, makeKey("m"), epoch, locked, false, time.Now()))
		f.expectError(f.client.SetLegalHold(f.ctx, makeKey("m"), epoch, nil, true), index.ErrObjectLockDisabled)
		if actual := f.listKeyVersions("m")[0].Object.Lock; actual != nil {
			t.Errorf("the restored version has the lock %v, expected none", actual)
		}
	})
}
