package versions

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
	"github.com/tristore/tristore/test/correctness/fixture"
)

const legalHoldHeader = "X-Amz-Object-Lock-Legal-Hold"

func formatDefaultRetention(dayCount int) string {
	return fmt.Sprintf("<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled><Rule><DefaultRetention>"+
		"<Mode>COMPLIANCE</Mode><Days>%d</Days></DefaultRetention></Rule></ObjectLockConfiguration>", dayCount)
}

func enableObjectLock(f *fixture.Fixture, defaultDayCount int) {
	f.T.Helper()
	f.RequireSuccess(http.MethodPut, "?versioning", fixture.EnableVersioning)
	f.RequireSuccess(http.MethodPut, "?object-lock", formatDefaultRetention(defaultDayCount))
}

// putVersion returns the path of the new version.
func putVersion(f *fixture.Fixture, key string, headers ...string) string {
	f.T.Helper()
	return key + "?versionId=" + f.RequireSuccess(http.MethodPut, key, "content", headers...).Header.Get("X-Amz-Version-Id")
}

func requireLocked(f *fixture.Fixture, versionPath string) {
	f.T.Helper()
	if actual := f.SendRequest(0, http.MethodDelete, versionPath, ""); !strings.Contains(actual.Body, "protects the version") {
		f.T.Fatalf("DELETE %s returned %+v, expected the refusal of a lock", versionPath, actual)
	}
	if actual := f.RequireSuccess(http.MethodGet, versionPath, "").Body; actual != "content" {
		f.T.Fatalf("%s has the content %q", versionPath, actual)
	}
}

func TestRetentionEndsOnlyInClusterTime(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		enableObjectLock(f, 1)
		versionPath := putVersion(f, "key")
		for site := range cluster.SiteCount {
			f.SetClockOffset(fixture.LargeClockOffset, f.ListSite(site)...)
			time.Sleep(3 * time.Second)
			for _, nodeIndex := range f.ListNodes() {
				requireDeletionResult(f, f.Node(nodeIndex).Store, versionPath, object.ErrLocked)
			}
			f.SetClockOffset(0, f.ListSite(site)...)
			time.Sleep(3 * time.Second)
		}
		f.SetClockOffset(24*time.Hour, f.ListNodes()...)
		time.Sleep(3 * time.Second)
		requireDeletionResult(f, f.Node(0).Store, versionPath, nil)
	})
}

func formatRetention(until time.Time) string {
	return "<Retention><Mode>COMPLIANCE</Mode><RetainUntilDate>" + until.UTC().Format(time.RFC3339Nano) + "</RetainUntilDate></Retention>"
}

func toVersionAddress(f *fixture.Fixture, versionPath string) object.Address {
	key, versionID, _ := strings.Cut(versionPath, "?versionId=")
	return object.Address{BucketID: f.BucketID, Key: key, VersionID: versionID}
}

func requireDeletionResult(f *fixture.Fixture, store *object.Store, versionPath string, expected error) {
	f.T.Helper()
	if err := store.Delete(f.T.Context(), toVersionAddress(f, versionPath), object.Conditions{}); !errors.Is(err, expected) {
		f.T.Fatalf("the deletion of %s returned %v, expected %v", versionPath, err, expected)
	}
}

// All nodes start with clocks that are ahead, which the cluster time follows.
func TestNoStepOfTheClusterTimeEndsARetention(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, restartNodes := fixture.NewWithRestarts(t)
		enableObjectLock(f, 1)
		versionPaths := []string{putVersion(f, "default"), putVersion(f, "explicit"), putVersion(f, "extended")}
		f.RequireSuccess(http.MethodPut, "explicit?retention", formatRetention(time.Now().Add(48*time.Hour)))
		requireLocks := func(expected error) {
			for _, versionPath := range versionPaths {
				requireDeletionResult(f, f.Node(0).Store, versionPath, expected)
			}
		}
		restartNodes(fixture.LargeClockOffset)
		f.RequireClusterTime(fixture.LargeClockOffset, 3*time.Second)
		gateway := f.Node(0)
		now := gateway.Control.Now()
		laterDate := indexpb.NewRetention(clusterpb.RetentionMode_RETENTION_COMPLIANCE, now.Add(time.Second), now, gateway.Control.Map().Header.ClockHistory, gateway.Control.ReadMaxMeasuredMs())
		fixture.RequireNoError(t, gateway.Store.SetRetention(t.Context(), f.ToAddress("extended"), laterDate, object.Conditions{}))
		f.PutObjects(0, "after the step", 1)
		time.Sleep(time.Minute)
		requireLocks(object.ErrRetentionUndecided)

		restartNodes(0)
		f.ResetTime()
		requireLocks(object.ErrLocked)
	})
}

// putRetainedVersion returns the path of a version whose compliance retention ends at until.
func putRetainedVersion(f *fixture.Fixture, until time.Time) string {
	f.T.Helper()
	return putVersion(f, "key", "X-Amz-Object-Lock-Mode", "COMPLIANCE", "X-Amz-Object-Lock-Retain-Until-Date", until.UTC().Format(time.RFC3339Nano))
}

// requireRetentionEnd checks that the version is locked until just before until, and deletes it maxDelay after until.
// The deletion may wait for the margin.
func requireRetentionEnd(f *fixture.Fixture, versionPath string, until time.Time, maxDelay time.Duration) {
	f.T.Helper()
	if time.Until(until) < time.Second {
		f.T.Fatalf("the retention ends in %v, expected at least 1s", time.Until(until))
	}
	requireRefusal := func() {
		expected := object.ErrLocked
		if !f.Node(0).Control.Now().Before(until) {
			expected = object.ErrRetentionUndecided
		}
		requireDeletionResult(f, f.Node(0).Store, versionPath, expected)
	}
	requireRefusal()
	time.Sleep(time.Until(until) - 300*time.Millisecond)
	requireRefusal()
	time.Sleep(time.Until(until) + maxDelay)
	requireDeletionResult(f, f.Node(0).Store, versionPath, nil)
}

// No node can tell the outage from a step of the clocks, so the refusal after the date is not definite.
func TestRetentionThatAnOutageExtendsIsRefusedWithItsRemainder(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const outageDuration = 30 * time.Second
		f, _ := fixture.NewWithRestarts(t)
		enableObjectLock(f, 1)
		until := time.Now().Add(outageDuration)
		versionPath := putRetainedVersion(f, until)
		heldPath := putVersion(f, "held", legalHoldHeader, "ON", "X-Amz-Object-Lock-Mode", "COMPLIANCE", "X-Amz-Object-Lock-Retain-Until-Date", until.UTC().Format(time.RFC3339))
		crashTime := time.Now()
		f.Crash(f.ListNodes()...)
		time.Sleep(outageDuration)
		f.Start(f.ListNodes()...)
		f.WaitUntilReady()
		latestEnd := until.Add(time.Since(crashTime) + 3*time.Second)

		requireLocked(f, heldPath)
		otherMode := strings.ReplaceAll(formatRetention(time.Now().Add(time.Hour)), "COMPLIANCE", "GOVERNANCE")
		var retrySeconds int
		for _, request := range [][3]string{{http.MethodPut, versionPath + "&retention", otherMode}, {http.MethodDelete, versionPath, ""}} {
			actual := f.SendRequest(0, request[0], request[1], request[2])
			_, advice, _ := strings.Cut(actual.Body, "Retry in ")
			if _, err := fmt.Sscanf(advice, "%d s", &retrySeconds); err != nil || actual.Status != http.StatusServiceUnavailable {
				t.Fatalf("%s %s returned %+v, expected status 503 with the remaining time", request[0], request[1], actual)
			}
		}
		time.Sleep(time.Duration(retrySeconds) * time.Second)
		if time.Now().After(latestEnd.Add(time.Second)) {
			t.Errorf("the advised retry is at %v, expected at most 1s after %v", time.Now(), latestEnd)
		}
		f.RequireSuccess(http.MethodDelete, versionPath, "")
	})
}

func TestShortStepOfTheClusterTimeEndsNoRetention(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const retentionPeriod = 80 * time.Second
		f, restartNodes := fixture.NewWithRestarts(t)
		enableObjectLock(f, 1)
		until := time.Now().Add(retentionPeriod)
		versionPath := putRetainedVersion(f, until)
		restartTime := time.Now()
		restartNodes(retentionPeriod + 10*time.Second)
		restartDuration := time.Since(restartTime)
		time.Sleep(3 * time.Second)
		requireRetentionEnd(f, versionPath, until, restartDuration+3*time.Second)
	})
}

func TestRetentionThatIsSetWhileTheClusterTimeIsAheadLastsUntilItsDate(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, restartNodes := fixture.NewWithRestarts(t)
		enableObjectLock(f, 1)
		restartNodes(15 * time.Second)
		time.Sleep(5 * time.Second)
		until := time.Now().Add(20 * time.Second)
		versionPath := putRetainedVersion(f, until)
		time.Sleep(time.Until(until) - 5*time.Second)
		requireDeletionResult(f, f.Node(0).Store, versionPath, object.ErrRetentionUndecided)
		time.Sleep(time.Until(until))
		requireDeletionResult(f, f.Node(0).Store, versionPath, nil)
	})
}

func TestRepeatedRestartsWithSmallStepsEndNoRetention(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const restartCount, step = 4, 5 * time.Second
		f, restartNodes := fixture.NewWithRestarts(t)
		enableObjectLock(f, 1)
		until := time.Now().Add(time.Minute)
		versionPath := putRetainedVersion(f, until)
		startTime := time.Now()
		for restartIndex := range restartCount {
			restartNodes(time.Duration(restartIndex+1) * step)
		}
		requireRetentionEnd(f, versionPath, until, time.Since(startTime)+3*time.Second)
	})
}

// The cluster time follows each step of the running wall clocks, and each new leader of control starts from that time.
func TestSmallStepsAndFailoversNeitherEndNorExtendARetention(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const stepCount, step = 3, 40 * time.Second
		f, _ := fixture.NewWithRestarts(t)
		enableObjectLock(f, 1)
		until := time.Now().Add(time.Minute)
		versionPath := putRetainedVersion(f, until)
		for stepIndex := range stepCount {
			offset := time.Duration(stepIndex+1) * step
			for _, nodeIndex := range f.ListNodes() {
				fixture.RequireNoError(t, f.Node(nodeIndex).SetFaults(node.Faults{ClockOffsetMs: offset.Milliseconds()}))
			}
			time.Sleep(4 * time.Second)
			f.RequireClusterTime(offset, time.Second)
			leaderIndex, _ := f.FindLeader(node.ControlStoreDirectory)
			f.Crash(leaderIndex)
			time.Sleep(5 * time.Second)
			f.Start(leaderIndex)
			f.WaitUntilReady()
		}
		requireRetentionEnd(f, versionPath, until, 300*time.Millisecond)
	})
}

// The step precedes the retention. Like every outage, the restart that corrects the time extends it.
func TestRetentionThatBeginsAfterAStepKeepsItsDateOnceTheTimeIsCorrected(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const step = 15 * time.Second
		f, restartNodes := fixture.NewWithRestarts(t)
		enableObjectLock(f, 1)
		restartNodes(step)
		f.RequireClusterTime(step, 3*time.Second)
		until := time.Now().Add(step + 10*time.Second)
		versionPath := putRetainedVersion(f, until)
		restartTime := time.Now()
		restartNodes(0)
		restartDuration := time.Since(restartTime)
		f.ResetTime()
		requireRetentionEnd(f, versionPath, until, restartDuration+3*time.Second)
	})
}

// The cluster time was far behind when the default retention began, and the correction of the clocks is a step.
func TestDefaultRetentionLastsItsPeriodAfterAStepBack(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, restartNodes := fixture.NewWithRestarts(t)
		enableObjectLock(f, 1)
		restartNodes(-fixture.LargeClockOffset)
		request := adminapi.ResetTimeRequest{Force: true}
		f.WaitUntil(func() error { _, err := fixture.CallAdmin(f, 0, adminapi.ResetTime, request); return err })
		time.Sleep(3 * time.Second)
		key := f.PutObjects(0, "key", 1)[0]
		version, err := f.Node(0).Store.Get(t.Context(), f.ToAddress(key))
		fixture.RequireNoError(t, err)
		restartNodes(0)
		f.RequireClusterTime(0, 3*time.Second)
		requireDeletionResult(f, f.Node(0).Store, key+"?versionId="+version.VersionID, object.ErrRetentionUndecided)
	})
}

func TestJumpOfAGatewaysMonotonicClockEndsNoRetention(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		enableObjectLock(f, 1)
		until := time.Now().Add(10 * time.Second)
		versionPath := putRetainedVersion(f, until)
		gateway := f.Node(0)
		config := object.Config{
			Source: gateway.Control, Extents: gateway.Control, Index: gateway.Index,
			WaitForTime:       func(context.Context) (time.Time, error) { return time.Now().Add(fixture.LargeClockOffset), nil },
			ReadConfirmedTime: func(context.Context) (int64, int64, error) { return 0, 0, errors.New("control is unreachable") },
		}
		requireDeletionResult(f, object.NewStore(config), versionPath, object.ErrRetentionUndecided)
		config.ReadConfirmedTime = gateway.Control.ReadConfirmedTime
		time.Sleep(time.Until(until) - time.Second)
		requireDeletionResult(f, object.NewStore(config), versionPath, object.ErrLocked)
		time.Sleep(1500 * time.Millisecond)
		requireDeletionResult(f, gateway.Store, versionPath, nil)
	})
}

// A jump of under 2 s is not detected, and the gateway's cluster time follows it.
func TestShortJumpOfTheLeadersMonotonicClockEndsNoRetention(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const jumpMs = 1990
		f, _ := fixture.NewWithRestarts(t)
		enableObjectLock(f, 1)
		until := time.Now().Add(5 * time.Second)
		versionPath := putRetainedVersion(f, until)
		gateway := f.Node(0)
		store := object.NewStore(object.Config{
			Source: gateway.Control, Extents: gateway.Control, Index: gateway.Index, WaitForTime: gateway.Control.WaitForTime,
			ReadConfirmedTime: func(ctx context.Context) (int64, int64, error) {
				timeMs, measuredMs, err := gateway.Control.ReadConfirmedTime(ctx)
				return timeMs + jumpMs, measuredMs + jumpMs, err
			},
		})
		time.Sleep(time.Until(until) - time.Second)
		requireDeletionResult(f, store, versionPath, nil)
		if delay := time.Since(until); delay < 0 || delay > 300*time.Millisecond {
			t.Errorf("the deletion ended %v after the date, expected from 0 to 300ms", delay)
		}
	})
}

// A gateway whose heartbeats fail can get the map with a step from another node, and keep its time from before the step.
func TestRetentionThatAGatewayDatesBeforeARecordedStepLastsItsPeriod(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const step = 5 * time.Second
		f := fixture.New(t, testcluster.Options{Seed: 1, DrivesPerNode: 1})
		enableObjectLock(f, 1)
		for _, nodeIndex := range f.ListNodes() {
			fixture.RequireNoError(t, f.Node(nodeIndex).SetFaults(node.Faults{ClockOffsetMs: step.Milliseconds()}))
		}
		time.Sleep(3 * step)
		f.RequireClusterTime(step, time.Second)
		gateway := f.Node(0)
		revertStep := func() {
			_, timeEpoch := gateway.Control.Clock().ReadWithEpoch()
			gateway.Control.Clock().SetTime(time.Now().UnixNano(), timeEpoch)
		}
		// The requests directly follow a heartbeat, so that the next one cannot correct the time before them.
		for revertStep(); time.Until(gateway.Control.Now()) < step/2; {
			time.Sleep(time.Millisecond)
		}
		revertStep()
		until := time.Now().Add(step)
		versionPath := putRetainedVersion(f, until)
		earliestDefaultEnd := time.Now().Add(24 * time.Hour)
		putVersion(f, "default")

		version, err := gateway.Index.Get(t.Context(), index.Key{BucketID: f.BucketID, Name: "default"})
		fixture.RequireNoError(t, err)
		// The cluster has had no outage, so the measured time is the true time.
		if end := time.UnixMilli(version.Lock.RetainUntil.MeasuredMs); end.Before(earliestDefaultEnd) {
			t.Errorf("the default retention ends at %v, expected at least %v", end, earliestDefaultEnd)
		}
		time.Sleep(2 * time.Second)
		requireRetentionEnd(f, versionPath, until, 300*time.Millisecond)
	})
}

func TestRulesExpireAVersionOnlyAfterItsLock(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2, Settings: map[string]string{"collection_interval": "2s"}})
		f.RequireSuccess(http.MethodPut, "unlocked", "content")
		enableObjectLock(f, 4)
		putVersion(f, "held", legalHoldHeader, "ON")
		putVersion(f, "retained")
		for _, key := range []string{"held", "retained", "unlocked"} {
			f.RequireSuccess(http.MethodDelete, key, "")
		}
		f.PutRules("", "<NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays></NoncurrentVersionExpiration>")
		f.RunWithClocksAhead(3, f.ListNodes()...)
		f.RequireEntries("DeleteMarker:held Version:held DeleteMarker:retained Version:retained DeleteMarker:unlocked")
		f.RunWithClocksAhead(5, f.ListNodes()...)
		f.RequireEntries("DeleteMarker:held Version:held DeleteMarker:retained DeleteMarker:unlocked")
	})
}

// The ranges have the configuration and the gateways' maps do not, as while a map update is delayed.
func TestGatewayWithStaleMapAppliesTheDefaultRetention(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		fixture.RequireNoError(t, f.Node(1).Index.ConfigureBucket(t.Context(), &clusterpb.Bucket{
			Id: f.BucketID, ConfigurationVersion: 1, Versioning: clusterpb.Versioning_VERSIONING_ENABLED,
			ObjectLock: &clusterpb.ObjectLockConfiguration{DefaultMode: clusterpb.RetentionMode_RETENTION_COMPLIANCE, DefaultDays: 1},
		}))
		f.SplitAt("m")
		requireLocked(f, putVersion(f, "a"))
		requireLocked(f, putVersion(f, "z"))
	})
}

func TestLocksSurviveRepackingAndMetadataRecovery(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		settings := map[string]string{"extent_max_age": "2s", "epoch_interval": "1s", "collection_interval": "2s"}
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2, Settings: settings})
		f.RequireSuccess(http.MethodPut, "held", "content")
		f.RequireSuccess(http.MethodPut, "garbage", strings.Repeat("x", 50_000))
		f.RequireSuccess(http.MethodDelete, "garbage", "")
		enableObjectLock(f, 1)
		f.RequireSuccess(http.MethodPut, "held?legal-hold", "<LegalHold><Status>ON</Status></LegalHold>")
		versionPaths := []string{"held?versionId=null", putVersion(f, "retained"), putVersion(f, "retained")}
		findExtentID := func() uint64 {
			row, err := f.Node(0).Index.GetVersion(t.Context(), index.Key{BucketID: f.BucketID, Name: "held"}, nil)
			fixture.RequireNoError(t, err)
			return row.Locators[0].ExtentId
		}
		firstExtentID := findExtentID()
		_, err := fixture.CallAdmin(f, 0, adminapi.ChangeSettings, adminapi.Settings{Values: map[string]string{"repack_age": "1s"}})
		fixture.RequireNoError(t, err)
		f.WaitUntil(func() error {
			if findExtentID() == firstExtentID {
				return errors.New("the version is not repacked")
			}
			return nil
		})
		time.Sleep(fixture.MaxLostWrites)
		f.LoseAndRecoverMetadata(f.ListNodes()...)
		f.WaitUntilReady()
		for _, versionPath := range append(versionPaths, putVersion(f, "later")) {
			requireLocked(f, versionPath)
		}
	})
}

func TestUndeleteRestoresTheRetentionOfABypassedVersion(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		enableObjectLock(f, 1)
		versionPath := putVersion(f, "key", "X-Amz-Object-Lock-Mode", "GOVERNANCE", "X-Amz-Object-Lock-Retain-Until-Date", "2130-01-01T00:00:00Z")
		time.Sleep(fixture.MaxLostWrites)
		request := recovery.UndeleteRequest{Bucket: testcluster.Bucket, Since: time.Now(), ScratchFS: vfs.NewMem(), ScratchDirectory: "scratch"}
		time.Sleep(2 * time.Second)
		fixture.RequireNoError(t, f.Node(0).Store.Delete(t.Context(), toVersionAddress(f, versionPath), object.Conditions{BypassesGovernance: true}))
		client := f.NewRecoveryClient()
		defer client.Close()
		_, err := client.Undelete(t.Context(), request, func(recovery.UndeletedObject) {})
		fixture.RequireNoError(t, err)
		requireLocked(f, versionPath)
	})
}

// Control loses the configuration and the ranges keep it.
func TestRecoveredControlAdoptsTheObjectLockOfTheRanges(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		f.RequireSuccess(http.MethodPut, "key", "content")
		time.Sleep(fixture.MaxLostWrites)
		f.SetDrivesFull(true) // That keeps the configuration out of the log.
		time.Sleep(fixture.MaxLostWrites)
		enableObjectLock(f, 1)
		f.RequireSuccess(http.MethodPut, "key?legal-hold", "<LegalHold><Status>ON</Status></LegalHold>")
		f.Crash(f.ListNodes()...)
		for _, nodeIndex := range f.ListNodes() {
			filesystem := f.Disks(nodeIndex).Index
			fixture.RequireNoError(t, filesystem.RemoveAll(filesystem.PathDir(f.GetDatabaseDirectory(nodeIndex, node.ControlStoreDirectory))))
		}
		f.Start(f.ListNodes()...)
		f.SetDrivesFull(false)
		time.Sleep(5 * time.Second)
		_, err := f.RecoverMetadata()
		fixture.RequireNoError(t, err)
		f.WaitUntilReady()

		if actual := f.RequireSuccess(http.MethodGet, "?object-lock", "").Body; !strings.Contains(actual, "<Days>1</Days>") {
			t.Errorf("the configuration is %s, expected the default retention of 1 day", actual)
		}
		requireLocked(f, "key?versionId=null")
	})
}

// I17.
func TestObjectLockWaitsForItsClusterVersion(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2, ModifyEnvironment: func(_ int, environment *node.Environment) {
			environment.Versions = release.Range{Oldest: release.ObjectLock - 1, Newest: release.ObjectLock - 1}
		}})
		f.RequireSuccess(http.MethodPut, "?versioning", fixture.EnableVersioning)
		for i, refused := range []fixture.Response{
			f.SendRequest(0, http.MethodPut, "?object-lock", formatDefaultRetention(1)),
			f.SendRequest(0, http.MethodPut, "", "", "X-Amz-Bucket-Object-Lock-Enabled", "true"),
		} {
			if refused.Status != http.StatusNotImplemented {
				t.Errorf("request %d returned %+v, expected status 501", i, refused)
			}
		}
		request := adminapi.AccessKey{Owner: "root", Scopes: []adminapi.Scope{{Bucket: testcluster.Bucket, DeleteVersions: true}}}
		if _, err := fixture.CallAdmin(f, 0, adminapi.CreateKey, request); err == nil || !strings.Contains(err.Error(), "cluster version") {
			t.Errorf("creating a key returned %v, expected a refusal for the cluster version", err)
		}
	})
}
