package correctness

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/testcluster"
)

// findClusterTimeAction returns the action of the finding CLUSTER_TIME_DIFFERS, or an empty string.
func (f *fixture) findClusterTimeAction() string {
	status, err := adminapi.GetStatus.Call(f.t.Context(), f.NewAdminClient(0), adminapi.Empty{})
	requireNoError(f.t, err)
	for _, finding := range status.Findings {
		if finding.ID == "CLUSTER_TIME_DIFFERS" {
			return finding.Remedy
		}
	}
	return ""
}

func (f *fixture) requestTimeReset() error {
	_, err := adminapi.ResetTime.Call(f.t.Context(), f.NewAdminClient(0), adminapi.ResetTimeRequest{ClientTime: time.Now()})
	return err
}

func TestHealthNamesTheResetThatEndsAWrongClusterTime(t *testing.T) {
	t.Parallel()
	for _, version := range []release.Version{release.Baseline, release.TimeRecords} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f, restartNodes := newFixtureWithRestartsAtVersion(t, version)
				f.requireSuccess(http.MethodPut, "key", "content")
				restartNodes(largeClockOffset)
				time.Sleep(5 * time.Second)
				restartNodes(0)
				if status := f.sendPresignedGet(0, time.Now()); status != http.StatusForbidden {
					t.Fatalf("before the reset, a URL got %d, expected 403", status)
				}
				if action := f.findClusterTimeAction(); !strings.Contains(action, "'tristore admin time reset'") {
					t.Fatalf("the action of the finding is %q, expected the reset", action)
				}
				requireNoError(t, f.requestTimeReset())
				// No node has received the new time.
				restartNodes(0)
				f.requireClusterTime(0, 3*time.Second)
				f.requireSuccess(http.MethodGet, "key", "")
				if action := f.findClusterTimeAction(); action != "" {
					t.Errorf("the finding remains after the reset: %s", action)
				}
			})
		})
	}
}

func TestResetToWrongClocksIsRefused(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, _ := newFixtureWithRestarts(t)
		for expected, offsets := range map[string][cluster.SiteCount]time.Duration{
			"the client's clock": {-time.Hour, -time.Hour, -time.Hour},
			"no two sites agree": {-time.Hour, 0, time.Hour},
		} {
			for site, offset := range offsets {
				f.stepWallClocks(offset, f.ListSite(site)...)
			}
			time.Sleep(3 * time.Second)
			if err := f.requestTimeReset(); !strings.Contains(fmt.Sprint(err), expected) {
				t.Errorf("with clock offsets %v, the reset returned %v, expected %q", offsets, err, expected)
			}
			f.requireClusterTime(0, 2*time.Second)
		}
	})
}

func TestSiteThatMissedAResetDoesNotUndoIt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var siteOffsets [cluster.SiteCount]atomic.Int64
		f := newFixtureWithSiteClocks(t, &siteOffsets)
		f.setClockOffset(time.Hour, f.ListNodes()...)
		time.Sleep(5 * time.Second)
		for _, nodeIndex := range f.ListNodes() { // A time server corrects the wall clocks.
			requireNoError(t, f.Node(nodeIndex).SetFaults(node.Faults{BootClockOffsetMs: time.Hour.Milliseconds()}))
		}
		f.Network.Isolate(f.ListNodeIDs(f.ListSite(2)...)...)
		time.Sleep(20 * time.Second)
		f.resetTime()
		twoSites := slices.Concat(f.ListSite(0), f.ListSite(1))
		f.Crash(twoSites...)
		f.Network.Heal()
		f.Start(twoSites...)
		time.Sleep(20 * time.Second)
		f.requireClusterTime(0, 2*time.Second)
	})
}

func TestRestartWithClocksBehindLosesOnlyTheOutage(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, restartNodes := newFixtureWithRestarts(t)
		for round, offset := range []time.Duration{-3 * time.Second, -55 * time.Second, -4 * time.Hour, -largeClockOffset} {
			time.Sleep(10*time.Second + time.Duration(round)*600*time.Millisecond)
			stoppedAt, timeAtStop := time.Now(), f.Node(0).Control.Now()
			restartNodes(offset)
			if advance := f.Node(0).Control.Now().Sub(timeAtStop); advance < 0 || advance > time.Since(stoppedAt)+clusterTimeTolerance {
				t.Errorf("with clock offset %v, the cluster time advanced by %v in a restart of %v", offset, advance, time.Since(stoppedAt))
			}
		}
	})
}

func TestSitesThatDisagreeAndAreBothBehindReviveNoURL(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var siteOffsets [cluster.SiteCount]atomic.Int64
		f := newFixtureWithSiteClocks(t, &siteOffsets)
		f.requireSuccess(http.MethodPut, "key", "content")
		time.Sleep(5 * time.Second)
		signingTime := time.Now().Add(-11 * time.Minute)
		f.Crash(f.ListNodes()...)
		siteOffsets[0].Store(int64(-5 * time.Minute))
		siteOffsets[1].Store(int64(-10 * time.Minute))
		f.Start(slices.Concat(f.ListSite(0), f.ListSite(1))...)
		f.Attest(slices.Concat(f.ListSite(0), f.ListSite(1))...)
		time.Sleep(30 * time.Second)
		if status := f.sendPresignedGet(0, signingTime); status != http.StatusServiceUnavailable {
			t.Errorf("the expired URL got %d, expected 503", status)
		}
	})
}

func TestRecoveryWithClocksBehindRevivesNoURL(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var siteOffsets [cluster.SiteCount]atomic.Int64
		f := newFixtureWithSiteClocks(t, &siteOffsets)
		f.requireSuccess(http.MethodPut, "key", "content")
		time.Sleep(maxLostWrites)
		signingTime := time.Now().Add(-12 * time.Minute)
		for site := range siteOffsets {
			siteOffsets[site].Store(int64(-5 * time.Minute))
		}
		f.loseAndRecoverMetadata(f.ListNodes()...)
		if status := f.sendPresignedGet(0, signingTime); status != http.StatusForbidden {
			t.Errorf("the expired URL got %d, expected 403", status)
		}
	})
}

func TestTimeRecordsStayOutOfTheChangeLog(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1})
		time.Sleep(15 * time.Second)
		leaderIndex, _ := f.findLeader(node.ControlStoreDirectory)
		changeCount, previousBytes := 0, f.readControlLogBytes(leaderIndex)
		for range 10 {
			time.Sleep(6 * time.Second)
			logBytes := f.readControlLogBytes(leaderIndex)
			if logBytes != previousBytes {
				changeCount++
			}
			previousBytes = logBytes
		}
		// The clock history changes every 40 s.
		if changeCount < 1 || changeCount > 4 {
			t.Errorf("the change log of idle control grew in %d of 10 intervals, expected 1 to 4", changeCount)
		}
	})
}

func TestWritesAfterAResetAreDatedByTheNewTime(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1})
		f.setClockOffset(largeClockOffset, f.ListNodes()...)
		time.Sleep(3 * time.Second)
		key := f.putObjects(0, "key", 1)[0]
		earlierMs := f.Node(0).Control.Now().UnixMilli()
		f.setClockOffset(0, f.ListNodes()...)
		f.resetTime()
		f.requireSuccess(http.MethodPut, key, "content")
		modified, err := http.ParseTime(f.requireSuccess(http.MethodHead, key, "").header.Get("Last-Modified"))
		if err != nil || time.Since(modified).Abs() > 2*time.Second {
			t.Errorf("the write is dated %v with error %v, expected %v", modified, err, time.Now())
		}
		if timeEpoch := f.Node(0).Control.FindTimeEpoch(earlierMs); timeEpoch != 0 {
			t.Errorf("a time from before the reset has time epoch %d, expected 0", timeEpoch)
		}
	})
}

// The resets cover several updates of the time by the leader.
func TestConcurrentResetsKeepARightTime(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1})
		time.Sleep(3 * time.Second)
		var requests sync.WaitGroup
		for range 2 {
			requests.Go(func() {
				for end := time.Now().Add(2 * time.Second); time.Now().Before(end); {
					if err := f.requestTimeReset(); err != nil {
						t.Errorf("reset the time: %v", err)
						return
					}
				}
			})
		}
		requests.Wait()
		f.requireClusterTime(0, 2*time.Second)
	})
}

func TestDateThatAResetUndidMatchesNoOverwrite(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1})
		f.setClockOffset(largeClockOffset, f.ListNodes()...)
		time.Sleep(3 * time.Second)
		key := f.putObjects(0, "key", 1)[0]
		f.setClockOffset(0, f.ListNodes()...)
		f.resetTime()
		modified := f.requireSuccess(http.MethodHead, key, "").header.Get("Last-Modified")
		if actual := f.sendRequest(1, http.MethodGet, key, "", "If-Modified-Since", modified); actual.status != http.StatusNotModified {
			t.Errorf("before the overwrite, If-Modified-Since %s gave %d, expected 304", modified, actual.status)
		}
		etag := f.requireSuccess(http.MethodPut, key, "new").header.Get("ETag")
		if actual := f.sendRequest(1, http.MethodGet, key, "", "If-Modified-Since", modified); actual.body != "new" {
			t.Errorf("after the overwrite, If-Modified-Since %s gave %d, expected the new object", modified, actual.status)
		}
		if actual := f.sendRequest(1, http.MethodGet, key, "", "If-Modified-Since", modified, "If-None-Match", etag); actual.status != http.StatusNotModified {
			t.Errorf("If-None-Match with the new ETag gave %d, expected 304", actual.status)
		}
	})
}
