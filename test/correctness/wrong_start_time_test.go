package correctness

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/testcluster"
)

func TestStartOfAllNodesWithWrongClocksEndsNoPeriodEarly(t *testing.T) {
	// The clocks are behind while the data is written, or ahead afterwards.
	for name, offsets := range map[string][2]time.Duration{"ahead": {0, largeClockOffset}, "behind": {-largeClockOffset, 0}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { restartWithClockOffsets(t, offsets[0], offsets[1]) })
		})
	}
}

func restartWithClockOffsets(t *testing.T, writeOffset, laterOffset time.Duration) {
	f, restartNodes := newFixtureWithClockOffset(t)
	f.putRules(
		"<Prefix>days</Prefix>", "<Expiration><Days>2</Days></Expiration>",
		"<Prefix>date</Prefix>", "<Expiration><Date>"+time.Now().AddDate(0, 0, 2).UTC().Format("2006-01-02")+"T00:00:00Z</Date></Expiration>",
	)
	restartNodes(writeOffset)
	deletedKey := f.putObjects(1, "deleted", 1)[0]
	requireNoError(t, f.Node(1).Store.Delete(t.Context(), f.toAddress(deletedKey), object.Conditions{}))
	keys := append(f.putObjects(0, "date", 1), f.putObjects(0, "days", 1)...)
	_, err := f.Node(0).Store.CreateUpload(t.Context(), f.toAddress("upload"), object.Upload{})
	requireNoError(t, err)
	time.Sleep(15 * time.Second)
	quarantined := f.listExtents(func(row *clusterpb.Extent) bool { return row.State == clusterpb.Extent_QUARANTINED })
	if len(quarantined) == 0 {
		t.Fatal("no extent is quarantined")
	}
	hasExtent := func() bool {
		return len(f.listExtents(func(row *clusterpb.Extent) bool { return row.Id == quarantined[0].Id })) > 0
	}

	restartNodes(laterOffset)
	restartNodes(0)
	f.requireEntries("Version:" + keys[0] + " Version:" + keys[1] + " Upload:upload")
	if !hasExtent() {
		t.Fatal("the quarantine has ended")
	}
	f.runWithClocksAhead(32, f.ListNodes()...)
	f.requireEntries("")
	if hasExtent() {
		t.Error("the quarantine has not ended after 32 days")
	}
}

// newFixtureWithRestarts also returns a function that restarts all nodes with wall clocks that are off by offset.
func newFixtureWithRestarts(t *testing.T) (*fixture, func(offset time.Duration)) {
	return newFixtureWithRestartsAtVersion(t, release.SupportedVersions().Newest)
}

func newFixtureWithRestartsAtVersion(t *testing.T, version release.Version) (*fixture, func(offset time.Duration)) {
	var clockOffset atomic.Int64
	f := newFixture(t, testcluster.Options{
		Seed: 1, DrivesPerNode: 1, Settings: map[string]string{"collection_interval": "2s", "epoch_interval": "1s", "extent_max_age": "3s"},
		ModifyEnvironment: func(_ int, environment *node.Environment) {
			environment.Now = func() time.Time { return time.Now().Add(time.Duration(clockOffset.Load())) }
			environment.Versions = release.Range{Oldest: release.Baseline, Newest: version}
		},
	})
	return f, func(offset time.Duration) {
		f.Crash(f.ListNodes()...)
		clockOffset.Store(int64(offset))
		f.Start(f.ListNodes()...)
		f.WaitUntilReady()
	}
}

// newFixtureWithClockOffset is newFixtureWithRestarts whose restarts also move the cluster time, by a reset if that is a step back.
func newFixtureWithClockOffset(t *testing.T) (*fixture, func(offset time.Duration)) {
	f, restartNodes := newFixtureWithRestarts(t)
	return f, func(offset time.Duration) {
		isStepBack := time.Until(f.Node(0).Control.Now()) > offset+time.Second
		restartNodes(offset)
		if isStepBack {
			f.resetTime()
		}
		time.Sleep(8 * time.Second)
		f.requireClusterTime(offset, time.Second)
	}
}

func TestDateRuleFollowsNoStepAfterItWasPut(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, restartNodes := newFixtureWithClockOffset(t)
		key := f.putObjects(0, "date", 1)[0]
		// The rule must not be early by this step back, which precedes it.
		f.setClockOffset(largeClockOffset, f.ListNodes()...)
		time.Sleep(5 * time.Second)
		restartNodes(0)
		f.putRules("<Prefix>date</Prefix>", "<Expiration><Date>"+time.Now().AddDate(0, 0, 50).UTC().Format("2006-01-02")+"T00:00:00Z</Date></Expiration>")
		restartNodes(largeClockOffset)
		f.runWithClocksAhead(40, f.ListNodes()...)
		restartNodes(0)
		f.requireEntries("Version:" + key)
		f.runWithClocksAhead(52, f.ListNodes()...)
		f.requireEntries("")
	})
}

func TestUndeleteReportsAGapAfterAStepBack(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, restartNodes := newFixtureWithClockOffset(t)
		key := f.putObjects(0, "deleted", 1)[0]
		time.Sleep(20 * time.Second)
		since := time.Now()
		time.Sleep(10 * time.Second)
		restartNodes(-largeClockOffset)
		requireNoError(t, f.Node(0).Store.Delete(t.Context(), f.toAddress(key), object.Conditions{}))
		restartNodes(0)
		_, gaps, err := f.undeleteSince(since)
		requireNoError(t, err)
		if !strings.Contains(strings.Join(gaps, "; "), "stepped back") {
			t.Errorf("gaps are %q, expected one for the step", gaps)
		}
	})
}
