package clock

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
	"github.com/tristore/tristore/test/correctness/fixture"
)

// findClusterTimeAction returns the action of the finding CLUSTER_TIME_DIFFERS, or an empty string.
func findClusterTimeAction(f *fixture.Fixture) string {
	status, err := adminapi.GetStatus.Call(f.T.Context(), f.NewAdminClient(0), adminapi.Empty{})
	fixture.RequireNoError(f.T, err)
	for _, finding := range status.Findings {
		if finding.ID == "CLUSTER_TIME_DIFFERS" {
			return finding.Remedy
		}
	}
	return ""
}

func requestTimeReset(f *fixture.Fixture) error {
	_, err := adminapi.ResetTime.Call(f.T.Context(), f.NewAdminClient(0), adminapi.ResetTimeRequest{ClientTime: time.Now()})
	return err
}

func TestHealthNamesTheResetThatEndsAWrongClusterTime(t *testing.T) {
	t.Parallel()
	for _, version := range []release.Version{release.Baseline, release.TimeRecords} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f, restartNodes := fixture.NewWithRestartsAtVersion(t, version)
				f.RequireSuccess(http.MethodPut, "key", "content")
				restartNodes(fixture.LargeClockOffset)
				time.Sleep(5 * time.Second)
				restartNodes(0)
				if status := sendPresignedGet(f, 0, time.Now()); status != http.StatusForbidden {
					t.Fatalf("before the reset, a URL got %d, expected 403", status)
				}
				if action := findClusterTimeAction(f); !strings.Contains(action, "'tristore admin time reset'") {
					t.Fatalf("the action of the finding is %q, expected the reset", action)
				}
				fixture.RequireNoError(t, requestTimeReset(f))
				// No node has received the new time.
				restartNodes(0)
				f.RequireClusterTime(0, 3*time.Second)
				f.RequireSuccess(http.MethodGet, "key", "")
				if action := findClusterTimeAction(f); action != "" {
					t.Errorf("the finding remains after the reset: %s", action)
				}
			})
		})
	}
}

func TestResetToWrongClocksIsRefused(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, _ := fixture.NewWithRestarts(t)
		for expected, offsets := range map[string][cluster.SiteCount]time.Duration{
			"the client's clock": {-time.Hour, -time.Hour, -time.Hour},
			"no two sites agree": {-time.Hour, 0, time.Hour},
		} {
			for site, offset := range offsets {
				stepWallClocks(f, offset, f.ListSite(site)...)
			}
			time.Sleep(3 * time.Second)
			if err := requestTimeReset(f); !strings.Contains(fmt.Sprint(err), expected) {
				t.Errorf("with clock offsets %v, the reset returned %v, expected %q", offsets, err, expected)
			}
			f.RequireClusterTime(0, 2*time.Second)
		}
	})
}

func TestSiteThatMissedAResetDoesNotUndoIt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var siteOffsets [cluster.SiteCount]atomic.Int64
		f := newFixtureWithSiteClocks(t, &siteOffsets)
		f.SetClockOffset(time.Hour, f.ListNodes()...)
		time.Sleep(5 * time.Second)
		for _, nodeIndex := range f.ListNodes() { // A time server corrects the wall clocks.
			fixture.RequireNoError(t, f.Node(nodeIndex).SetFaults(node.Faults{BootClockOffsetMs: time.Hour.Milliseconds()}))
		}
		f.Network.Isolate(f.ListNodeIDs(f.ListSite(2)...)...)
		time.Sleep(20 * time.Second)
		f.ResetTime()
		twoSites := slices.Concat(f.ListSite(0), f.ListSite(1))
		f.Crash(twoSites...)
		f.Network.Heal()
		f.Start(twoSites...)
		time.Sleep(20 * time.Second)
		f.RequireClusterTime(0, 2*time.Second)
	})
}

func TestRestartWithClocksBehindLosesOnlyTheOutage(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, restartNodes := fixture.NewWithRestarts(t)
		for round, offset := range []time.Duration{-3 * time.Second, -55 * time.Second, -4 * time.Hour, -fixture.LargeClockOffset} {
			time.Sleep(10*time.Second + time.Duration(round)*600*time.Millisecond)
			stoppedAt, timeAtStop := time.Now(), f.Node(0).Control.Now()
			restartNodes(offset)
			if advance := f.Node(0).Control.Now().Sub(timeAtStop); advance < 0 || advance > time.Since(stoppedAt)+fixture.ClusterTimeTolerance {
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
		f.RequireSuccess(http.MethodPut, "key", "content")
		time.Sleep(5 * time.Second)
		signingTime := time.Now().Add(-11 * time.Minute)
		f.Crash(f.ListNodes()...)
		siteOffsets[0].Store(int64(-5 * time.Minute))
		siteOffsets[1].Store(int64(-10 * time.Minute))
		f.Start(slices.Concat(f.ListSite(0), f.ListSite(1))...)
		f.Attest(slices.Concat(f.ListSite(0), f.ListSite(1))...)
		time.Sleep(30 * time.Second)
		if status := sendPresignedGet(f, 0, signingTime); status != http.StatusServiceUnavailable {
			t.Errorf("the expired URL got %d, expected 503", status)
		}
	})
}

func TestRecoveryWithClocksBehindRevivesNoURL(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var siteOffsets [cluster.SiteCount]atomic.Int64
		f := newFixtureWithSiteClocks(t, &siteOffsets)
		f.RequireSuccess(http.MethodPut, "key", "content")
		time.Sleep(fixture.MaxLostWrites)
		signingTime := time.Now().Add(-12 * time.Minute)
		for site := range siteOffsets {
			siteOffsets[site].Store(int64(-5 * time.Minute))
		}
		f.LoseAndRecoverMetadata(f.ListNodes()...)
		if status := sendPresignedGet(f, 0, signingTime); status != http.StatusForbidden {
			t.Errorf("the expired URL got %d, expected 403", status)
		}
	})
}

func TestTimeRecordsStayOutOfTheChangeLog(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1})
		time.Sleep(15 * time.Second)
		leaderIndex, _ := f.FindLeader(node.ControlStoreDirectory)
		changeCount, previousBytes := 0, f.ReadControlLogBytes(leaderIndex)
		for range 10 {
			time.Sleep(6 * time.Second)
			logBytes := f.ReadControlLogBytes(leaderIndex)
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
		f := fixture.New(t, testcluster.Options{Seed: 1})
		f.SetClockOffset(fixture.LargeClockOffset, f.ListNodes()...)
		time.Sleep(3 * time.Second)
		key := f.PutObjects(0, "key", 1)[0]
		earlierMs := f.Node(0).Control.Now().UnixMilli()
		f.SetClockOffset(0, f.ListNodes()...)
		f.ResetTime()
		f.RequireSuccess(http.MethodPut, key, "content")
		modified, err := http.ParseTime(f.RequireSuccess(http.MethodHead, key, "").Header.Get("Last-Modified"))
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
		f := fixture.New(t, testcluster.Options{Seed: 1})
		time.Sleep(3 * time.Second)
		var requests sync.WaitGroup
		for range 2 {
			requests.Go(func() {
				for end := time.Now().Add(2 * time.Second); time.Now().Before(end); {
					if err := requestTimeReset(f); err != nil {
						t.Errorf("reset the time: %v", err)
						return
					}
				}
			})
		}
		requests.Wait()
		f.RequireClusterTime(0, 2*time.Second)
	})
}

func TestDateThatAResetUndidMatchesNoOverwrite(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1})
		f.SetClockOffset(fixture.LargeClockOffset, f.ListNodes()...)
		time.Sleep(3 * time.Second)
		key := f.PutObjects(0, "key", 1)[0]
		f.SetClockOffset(0, f.ListNodes()...)
		f.ResetTime()
		modified := f.RequireSuccess(http.MethodHead, key, "").Header.Get("Last-Modified")
		if actual := f.SendRequest(1, http.MethodGet, key, "", "If-Modified-Since", modified); actual.Status != http.StatusNotModified {
			t.Errorf("before the overwrite, If-Modified-Since %s gave %d, expected 304", modified, actual.Status)
		}
		etag := f.RequireSuccess(http.MethodPut, key, "new").Header.Get("ETag")
		if actual := f.SendRequest(1, http.MethodGet, key, "", "If-Modified-Since", modified); actual.Body != "new" {
			t.Errorf("after the overwrite, If-Modified-Since %s gave %d, expected the new object", modified, actual.Status)
		}
		if actual := f.SendRequest(1, http.MethodGet, key, "", "If-Modified-Since", modified, "If-None-Match", etag); actual.Status != http.StatusNotModified {
			t.Errorf("If-None-Match with the new ETag gave %d, expected 304", actual.Status)
		}
	})
}
