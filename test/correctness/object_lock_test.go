package correctness

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/recovery"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/testcluster"
)

const legalHoldHeader = "X-Amz-Object-Lock-Legal-Hold"

func formatDefaultRetention(dayCount int) string {
	return fmt.Sprintf("<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled><Rule><DefaultRetention>"+
		"<Mode>COMPLIANCE</Mode><Days>%d</Days></DefaultRetention></Rule></ObjectLockConfiguration>", dayCount)
}

func (f *fixture) enableObjectLock(defaultDayCount int) {
	f.t.Helper()
	f.requireSuccess(http.MethodPut, "?versioning", enableVersioning)
	f.requireSuccess(http.MethodPut, "?object-lock", formatDefaultRetention(defaultDayCount))
}

// putVersion returns the path of the new version.
func (f *fixture) putVersion(key string, headers ...string) string {
	f.t.Helper()
	return key + "?versionId=" + f.requireSuccess(http.MethodPut, key, "content", headers...).header.Get("X-Amz-Version-Id")
}

func (f *fixture) requireLocked(versionPath string) {
	f.t.Helper()
	if actual := f.sendRequest(0, http.MethodDelete, versionPath, ""); !strings.Contains(actual.body, "protects the version") {
		f.t.Fatalf("DELETE %s returned %+v, expected the refusal of a lock", versionPath, actual)
	}
	if actual := f.requireSuccess(http.MethodGet, versionPath, "").body; actual != "content" {
		f.t.Fatalf("%s has the content %q", versionPath, actual)
	}
}

func TestRetentionEndsOnlyInClusterTime(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		f.enableObjectLock(1)
		versionPath := f.putVersion("key")
		for site := range cluster.SiteCount {
			f.setClockOffset(largeClockOffset, f.ListSite(site)...)
			time.Sleep(3 * time.Second)
			for _, nodeIndex := range f.ListNodes() {
				f.requireDeletionResult(f.Node(nodeIndex).Store, versionPath, object.ErrLocked)
			}
			f.setClockOffset(0, f.ListSite(site)...)
			time.Sleep(3 * time.Second)
		}
		f.setClockOffset(24*time.Hour, f.ListNodes()...)
		time.Sleep(3 * time.Second)
		f.requireDeletionResult(f.Node(0).Store, versionPath, nil)
	})
}

func formatRetention(until time.Time) string {
	return "<Retention><Mode>COMPLIANCE</Mode><RetainUntilDate>" + until.UTC().Format(time.RFC3339Nano) + "</RetainUntilDate></Retention>"
}

func (f *fixture) toVersionAddress(versionPath string) object.Address {
	key, versionID, _ := strings.Cut(versionPath, "?versionId=")
	return object.Address{BucketID: f.BucketID, Key: key, VersionID: versionID}
}

func (f *fixture) requireDeletionResult(store *object.Store, versionPath string, expected error) {
	f.t.Helper()
	if err := store.Delete(f.t.Context(), f.toVersionAddress(versionPath), object.Conditions{}); !errors.Is(err, expected) {
		f.t.Fatalf("the deletion of %s returned %v, expected %v", versionPath, err, expected)
	}
}

// All nodes start with clocks that are ahead, which the cluster time follows.
func TestNoStepOfTheClusterTimeEndsARetention(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, restartNodes := newFixtureWithRestarts(t)
		f.enableObjectLock(1)
		versionPaths := []string{f.putVersion("default"), f.putVersion("explicit"), f.putVersion("extended")}
		f.requireSuccess(http.MethodPut, "explicit?retention", formatRetention(time.Now().Add(48*time.Hour)))
		requireLocks := func() {
			for _, versionPath := range versionPaths {
				f.requireDeletionResult(f.Node(0).Store, versionPath, object.ErrLocked)
			}
		}
		restartNodes(largeClockOffset)
		f.requireClusterTime(largeClockOffset, 3*time.Second)
		gateway := f.Node(0)
		now := gateway.Control.Now()
		laterDate := indexpb.NewRetention(clusterpb.RetentionMode_RETENTION_COMPLIANCE, now.Add(time.Second), now, gateway.Control.Map().Header.ClockHistory)
		requireNoError(t, gateway.Store.SetRetention(t.Context(), f.toAddress("extended"), laterDate, object.Conditions{}))
		f.putObjects(0, "after the step", 1)
		time.Sleep(time.Minute)
		requireLocks()

		restartNodes(0)
		f.resetTime()
		requireLocks()
	})
}

// putRetainedVersion returns the path of a version whose compliance retention ends at until.
func (f *fixture) putRetainedVersion(until time.Time) string {
	f.t.Helper()
	return f.putVersion("key", "X-Amz-Object-Lock-Mode", "COMPLIANCE", "X-Amz-Object-Lock-Retain-Until-Date", until.UTC().Format(time.RFC3339Nano))
}

// requireRetentionEnd checks that the version is locked until just before until, and deletes it maxDelay after until.
func (f *fixture) requireRetentionEnd(versionPath string, until time.Time, maxDelay time.Duration) {
	f.t.Helper()
	if time.Until(until) < time.Second {
		f.t.Fatalf("the retention ends in %v, expected at least 1s", time.Until(until))
	}
	f.requireDeletionResult(f.Node(0).Store, versionPath, object.ErrLocked)
	time.Sleep(time.Until(until) - 300*time.Millisecond)
	f.requireDeletionResult(f.Node(0).Store, versionPath, object.ErrLocked)
	time.Sleep(time.Until(until) + maxDelay)
	f.requireDeletionResult(f.Node(0).Store, versionPath, nil)
}

func TestShortStepOfTheClusterTimeEndsNoRetention(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const retentionPeriod = 80 * time.Second
		f, restartNodes := newFixtureWithRestarts(t)
		f.enableObjectLock(1)
		until := time.Now().Add(retentionPeriod)
		versionPath := f.putRetainedVersion(until)
		restartTime := time.Now()
		restartNodes(retentionPeriod + 10*time.Second)
		restartDuration := time.Since(restartTime)
		time.Sleep(3 * time.Second)
		f.requireRetentionEnd(versionPath, until, restartDuration+3*time.Second)
	})
}

func TestRepeatedRestartsWithSmallStepsEndNoRetention(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const restartCount, step = 4, 5 * time.Second
		f, restartNodes := newFixtureWithRestarts(t)
		f.enableObjectLock(1)
		until := time.Now().Add(time.Minute)
		versionPath := f.putRetainedVersion(until)
		startTime := time.Now()
		for restartIndex := range restartCount {
			restartNodes(time.Duration(restartIndex+1) * step)
		}
		f.requireRetentionEnd(versionPath, until, time.Since(startTime)+3*time.Second)
	})
}

// The cluster time follows each step of the running wall clocks, and each new leader of control starts from that time.
func TestSmallStepsAndFailoversNeitherEndNorExtendARetention(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const stepCount, step = 3, 40 * time.Second
		f, _ := newFixtureWithRestarts(t)
		f.enableObjectLock(1)
		until := time.Now().Add(time.Minute)
		versionPath := f.putRetainedVersion(until)
		for stepIndex := range stepCount {
			offset := time.Duration(stepIndex+1) * step
			for _, nodeIndex := range f.ListNodes() {
				requireNoError(t, f.Node(nodeIndex).SetFaults(node.Faults{ClockOffsetMs: offset.Milliseconds()}))
			}
			time.Sleep(4 * time.Second)
			f.requireClusterTime(offset, time.Second)
			leaderIndex, _ := f.findLeader(node.ControlStoreDirectory)
			f.Crash(leaderIndex)
			time.Sleep(5 * time.Second)
			f.Start(leaderIndex)
			f.WaitUntilReady()
		}
		f.requireRetentionEnd(versionPath, until, 300*time.Millisecond)
	})
}

// The step precedes the retention, so the boot clocks alone would end it early by that step.
func TestRetentionThatBeginsAfterAStepKeepsItsDateOnceTheTimeIsCorrected(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const step = 15 * time.Second
		f, restartNodes := newFixtureWithRestarts(t)
		f.enableObjectLock(1)
		restartNodes(step)
		f.requireClusterTime(step, 3*time.Second)
		until := time.Now().Add(step + 10*time.Second)
		versionPath := f.putRetainedVersion(until)
		restartNodes(0)
		f.resetTime()
		f.requireRetentionEnd(versionPath, until, time.Second)
	})
}

// The cluster time was far behind when the default retention began, and the correction of the clocks is a step.
func TestDefaultRetentionLastsItsPeriodAfterAStepBack(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, restartNodes := newFixtureWithRestarts(t)
		f.enableObjectLock(1)
		restartNodes(-largeClockOffset)
		request := adminapi.ResetTimeRequest{Force: true}
		f.WaitUntil(func() error { _, err := callAdmin(f, 0, adminapi.ResetTime, request); return err })
		time.Sleep(3 * time.Second)
		key := f.putObjects(0, "key", 1)[0]
		version, err := f.Node(0).Store.Get(t.Context(), f.toAddress(key))
		requireNoError(t, err)
		restartNodes(0)
		f.requireClusterTime(0, 3*time.Second)
		f.requireDeletionResult(f.Node(0).Store, key+"?versionId="+version.VersionID, object.ErrLocked)
	})
}

func TestJumpOfAGatewaysMonotonicClockEndsNoRetention(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		f.enableObjectLock(1)
		until := time.Now().Add(10 * time.Second)
		versionPath := f.putRetainedVersion(until)
		gateway := f.Node(0)
		config := object.Config{
			Source: gateway.Control, Extents: gateway.Control, Index: gateway.Index,
			WaitForTime:       func(context.Context) (time.Time, error) { return time.Now().Add(largeClockOffset), nil },
			ReadConfirmedTime: func(context.Context) (int64, int64, error) { return 0, 0, errors.New("control is unreachable") },
		}
		f.requireDeletionResult(object.NewStore(config), versionPath, object.ErrRetentionUndecided)
		config.ReadConfirmedTime = gateway.Control.ReadConfirmedTime
		time.Sleep(time.Until(until) - time.Second)
		f.requireDeletionResult(object.NewStore(config), versionPath, object.ErrLocked)
		time.Sleep(1500 * time.Millisecond)
		f.requireDeletionResult(gateway.Store, versionPath, nil)
	})
}

func TestRulesExpireAVersionOnlyAfterItsLock(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2, Settings: map[string]string{"collection_interval": "2s"}})
		f.requireSuccess(http.MethodPut, "unlocked", "content")
		f.enableObjectLock(4)
		f.putVersion("held", legalHoldHeader, "ON")
		f.putVersion("retained")
		for _, key := range []string{"held", "retained", "unlocked"} {
			f.requireSuccess(http.MethodDelete, key, "")
		}
		f.putRules("", "<NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays></NoncurrentVersionExpiration>")
		f.runWithClocksAhead(3, f.ListNodes()...)
		f.requireEntries("DeleteMarker:held Version:held DeleteMarker:retained Version:retained DeleteMarker:unlocked")
		f.runWithClocksAhead(5, f.ListNodes()...)
		f.requireEntries("DeleteMarker:held Version:held DeleteMarker:retained DeleteMarker:unlocked")
	})
}

// The ranges have the configuration and the gateways' maps do not, as while a map update is delayed.
func TestGatewayWithStaleMapAppliesTheDefaultRetention(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		requireNoError(t, f.Node(1).Index.ConfigureBucket(t.Context(), &clusterpb.Bucket{
			Id: f.BucketID, ConfigurationVersion: 1, Versioning: clusterpb.Versioning_VERSIONING_ENABLED,
			ObjectLock: &clusterpb.ObjectLockConfiguration{DefaultMode: clusterpb.RetentionMode_RETENTION_COMPLIANCE, DefaultDays: 1},
		}))
		f.splitAt("m")
		f.requireLocked(f.putVersion("a"))
		f.requireLocked(f.putVersion("z"))
	})
}

func TestLocksSurviveRepackingAndMetadataRecovery(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		settings := map[string]string{"extent_max_age": "2s", "epoch_interval": "1s", "collection_interval": "2s"}
		f := newFixture(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2, Settings: settings})
		f.requireSuccess(http.MethodPut, "held", "content")
		f.requireSuccess(http.MethodPut, "garbage", strings.Repeat("x", 50_000))
		f.requireSuccess(http.MethodDelete, "garbage", "")
		f.enableObjectLock(1)
		f.requireSuccess(http.MethodPut, "held?legal-hold", "<LegalHold><Status>ON</Status></LegalHold>")
		versionPaths := []string{"held?versionId=null", f.putVersion("retained"), f.putVersion("retained")}
		findExtentID := func() uint64 {
			row, err := f.Node(0).Index.GetVersion(t.Context(), index.Key{BucketID: f.BucketID, Name: "held"}, nil)
			requireNoError(t, err)
			return row.Locators[0].ExtentId
		}
		firstExtentID := findExtentID()
		_, err := callAdmin(f, 0, adminapi.ChangeSettings, adminapi.Settings{Values: map[string]string{"repack_age": "1s"}})
		requireNoError(t, err)
		f.WaitUntil(func() error {
			if findExtentID() == firstExtentID {
				return errors.New("the version is not repacked")
			}
			return nil
		})
		time.Sleep(maxLostWrites)
		f.loseAndRecoverMetadata(f.ListNodes()...)
		f.WaitUntilReady()
		for _, versionPath := range append(versionPaths, f.putVersion("later")) {
			f.requireLocked(versionPath)
		}
	})
}

func TestUndeleteRestoresTheRetentionOfABypassedVersion(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		f.enableObjectLock(1)
		versionPath := f.putVersion("key", "X-Amz-Object-Lock-Mode", "GOVERNANCE", "X-Amz-Object-Lock-Retain-Until-Date", "2130-01-01T00:00:00Z")
		time.Sleep(maxLostWrites)
		request := recovery.UndeleteRequest{Bucket: testcluster.Bucket, Since: time.Now(), ScratchFS: vfs.NewMem(), ScratchDirectory: "scratch"}
		time.Sleep(2 * time.Second)
		requireNoError(t, f.Node(0).Store.Delete(t.Context(), f.toVersionAddress(versionPath), object.Conditions{BypassesGovernance: true}))
		client := f.NewRecoveryClient()
		defer client.Close()
		_, err := client.Undelete(t.Context(), request, func(recovery.UndeletedObject) {})
		requireNoError(t, err)
		f.requireLocked(versionPath)
	})
}

// Control loses the configuration and the ranges keep it.
func TestRecoveredControlAdoptsTheObjectLockOfTheRanges(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		f.requireSuccess(http.MethodPut, "key", "content")
		time.Sleep(maxLostWrites)
		f.setDrivesFull(true) // That keeps the configuration out of the log.
		time.Sleep(maxLostWrites)
		f.enableObjectLock(1)
		f.requireSuccess(http.MethodPut, "key?legal-hold", "<LegalHold><Status>ON</Status></LegalHold>")
		f.Crash(f.ListNodes()...)
		for _, nodeIndex := range f.ListNodes() {
			filesystem := f.Disks(nodeIndex).Index
			requireNoError(t, filesystem.RemoveAll(filesystem.PathDir(f.getDatabaseDirectory(nodeIndex, node.ControlStoreDirectory))))
		}
		f.Start(f.ListNodes()...)
		f.setDrivesFull(false)
		time.Sleep(5 * time.Second)
		_, err := f.recoverMetadata()
		requireNoError(t, err)
		f.WaitUntilReady()

		if actual := f.requireSuccess(http.MethodGet, "?object-lock", "").body; !strings.Contains(actual, "<Days>1</Days>") {
			t.Errorf("the configuration is %s, expected the default retention of 1 day", actual)
		}
		f.requireLocked("key?versionId=null")
	})
}

// I17.
func TestObjectLockWaitsForItsClusterVersion(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2, ModifyEnvironment: func(_ int, environment *node.Environment) {
			environment.Versions = release.Range{Oldest: release.ObjectLock - 1, Newest: release.ObjectLock - 1}
		}})
		f.requireSuccess(http.MethodPut, "?versioning", enableVersioning)
		for i, refused := range []response{
			f.sendRequest(0, http.MethodPut, "?object-lock", formatDefaultRetention(1)),
			f.sendRequest(0, http.MethodPut, "", "", "X-Amz-Bucket-Object-Lock-Enabled", "true"),
		} {
			if refused.status != http.StatusNotImplemented {
				t.Errorf("request %d returned %+v, expected status 501", i, refused)
			}
		}
		request := adminapi.AccessKey{Owner: "root", Scopes: []adminapi.Scope{{Bucket: testcluster.Bucket, DeleteVersions: true}}}
		if _, err := callAdmin(f, 0, adminapi.CreateKey, request); err == nil || !strings.Contains(err.Error(), "cluster version") {
			t.Errorf("creating a key returned %v, expected a refusal for the cluster version", err)
		}
	})
}
