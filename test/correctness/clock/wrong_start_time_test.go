package clock

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/test/correctness/fixture"
)

func TestStartOfAllNodesWithWrongClocksEndsNoPeriodEarly(t *testing.T) {
	// The clocks are behind while the data is written, or ahead afterwards.
	for name, offsets := range map[string][2]time.Duration{"ahead": {0, fixture.LargeClockOffset}, "behind": {-fixture.LargeClockOffset, 0}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { restartWithClockOffsets(t, offsets[0], offsets[1]) })
		})
	}
}

func restartWithClockOffsets(t *testing.T, writeOffset, laterOffset time.Duration) {
	f, restartNodes := newFixtureWithClockOffset(t)
	f.PutRules(
		"<Prefix>days</Prefix>", "<Expiration><Days>2</Days></Expiration>",
		"<Prefix>date</Prefix>", "<Expiration><Date>"+time.Now().AddDate(0, 0, 2).UTC().Format("2006-01-02")+"T00:00:00Z</Date></Expiration>",
	)
	restartNodes(writeOffset)
	deletedKey := f.PutObjects(1, "deleted", 1)[0]
	fixture.RequireNoError(t, f.Node(1).Store.Delete(t.Context(), f.ToAddress(deletedKey), object.Conditions{}))
	keys := append(f.PutObjects(0, "date", 1), f.PutObjects(0, "days", 1)...)
	_, err := f.Node(0).Store.CreateUpload(t.Context(), f.ToAddress("upload"), object.Upload{})
	fixture.RequireNoError(t, err)
	time.Sleep(15 * time.Second)
	quarantined := f.ListExtents(func(row *clusterpb.Extent) bool { return row.State == clusterpb.Extent_QUARANTINED })
	if len(quarantined) == 0 {
		t.Fatal("no extent is quarantined")
	}
	hasExtent := func() bool {
		return len(f.ListExtents(func(row *clusterpb.Extent) bool { return row.Id == quarantined[0].Id })) > 0
	}

	restartNodes(laterOffset)
	restartNodes(0)
	f.RequireEntries("Version:" + keys[0] + " Version:" + keys[1] + " Upload:upload")
	if !hasExtent() {
		t.Fatal("the quarantine has ended")
	}
	f.RunWithClocksAhead(32, f.ListNodes()...)
	f.RequireEntries("")
	if hasExtent() {
		t.Error("the quarantine has not ended after 32 days")
	}
}

// newFixtureWithClockOffset is NewWithRestarts whose restarts also move the cluster time, by a reset if that is a step back.
func newFixtureWithClockOffset(t *testing.T) (*fixture.Fixture, func(offset time.Duration)) {
	f, restartNodes := fixture.NewWithRestarts(t)
	return f, func(offset time.Duration) {
		isStepBack := time.Until(f.Node(0).Control.Now()) > offset+time.Second
		restartNodes(offset)
		if isStepBack {
			f.ResetTime()
		}
		time.Sleep(8 * time.Second)
		f.RequireClusterTime(offset, time.Second)
	}
}

func TestDateRuleFollowsNoStepAfterItWasPut(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, restartNodes := newFixtureWithClockOffset(t)
		key := f.PutObjects(0, "date", 1)[0]
		// The rule must not be early by this step back, which precedes it.
		f.SetClockOffset(fixture.LargeClockOffset, f.ListNodes()...)
		time.Sleep(5 * time.Second)
		restartNodes(0)
		f.PutRules("<Prefix>date</Prefix>", "<Expiration><Date>"+time.Now().AddDate(0, 0, 50).UTC().Format("2006-01-02")+"T00:00:00Z</Date></Expiration>")
		restartNodes(fixture.LargeClockOffset)
		f.RunWithClocksAhead(40, f.ListNodes()...)
		restartNodes(0)
		f.RequireEntries("Version:" + key)
		f.RunWithClocksAhead(52, f.ListNodes()...)
		f.RequireEntries("")
	})
}

func TestUndeleteReportsAGapAfterAStepBack(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, restartNodes := newFixtureWithClockOffset(t)
		key := f.PutObjects(0, "deleted", 1)[0]
		time.Sleep(20 * time.Second)
		since := time.Now()
		time.Sleep(10 * time.Second)
		restartNodes(-fixture.LargeClockOffset)
		fixture.RequireNoError(t, f.Node(0).Store.Delete(t.Context(), f.ToAddress(key), object.Conditions{}))
		restartNodes(0)
		_, gaps, err := f.UndeleteSince(since)
		fixture.RequireNoError(t, err)
		if !strings.Contains(strings.Join(gaps, "; "), "stepped back") {
			t.Errorf("gaps are %q, expected one for the step", gaps)
		}
	})
}
