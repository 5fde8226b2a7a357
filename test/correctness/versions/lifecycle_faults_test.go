package versions

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/lifecycle"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

var lifecycleSeedCount = flag.Uint64("lifecycle.seed-count", 1, "number of fault schedules of TestHistoryAndUploadsExpireExactlyThroughFaults")

// injectFaults crashes and isolates random nodes. setOffsets follows each restart.
func injectFaults(f *fixture.Fixture, random *rand.Rand, setOffsets func()) {
	for range 2 {
		time.Sleep(time.Duration(random.IntN(3000)) * time.Millisecond)
		nodeIndexes := [][]int{{random.IntN(len(f.ListNodes()))}, f.ListSite(random.IntN(3)), f.ListNodes()}[random.IntN(3)]
		duration := time.Duration(random.IntN(7000)) * time.Millisecond
		if random.IntN(2) == 0 {
			f.Crash(nodeIndexes...)
			time.Sleep(duration)
			f.Start(nodeIndexes...)
			setOffsets()
		} else {
			f.Network.Isolate(f.ListNodeIDs(nodeIndexes...)...)
			time.Sleep(duration)
			f.Network.Heal()
		}
	}
	time.Sleep(45 * time.Second) // A scan that a fault interrupted reaches its timeout, and is repeated.
}

// injectFaultsWithClockOffsets is injectFaults while the wall clocks of each site have its offset.
// It returns the cluster time that was reached, without the steps that control has recorded, for a rule of one day.
func injectFaultsWithClockOffsets(f *fixture.Fixture, random *rand.Rand, siteOffsets [3]time.Duration) time.Time {
	setOffsets := func() {
		for site, offset := range siteOffsets {
			f.SetClockOffset(offset, f.ListSite(site)...)
		}
	}
	setOffsets()
	injectFaults(f, random, setOffsets)
	controlClient := f.Node(0).Control
	discountedTime := controlClient.Map().Header.ClockHistory.DiscountSteps(controlClient.Now(), lifecycle.Day)
	f.SetClockOffset(0, f.ListNodes()...)
	f.ResetTime()
	return discountedTime
}

// injectFaultsAfterElapsedTime simulates the elapsed time of each of offsets in turn, and then resets the cluster time.
// The faults begin as soon as control has recorded an offset, so they meet the scan that it makes due.
func injectFaultsAfterElapsedTime(f *fixture.Fixture, random *rand.Rand, offsets []time.Duration) {
	// injectFaultsWithClockOffsets moves the boot clocks back, so the clock history can have steps after its elapsed time.
	// Such a step prevents every expiry until the elapsed time has passed it.
	history, bootClockLead := f.Node(0).Control.Map().Header.ClockHistory, lifecycle.Day
	for _, step := range history.Steps {
		bootClockLead = max(bootClockLead, cluster.Duration(step.ElapsedMs-history.ElapsedMs)+lifecycle.Day)
	}
	setOffsets := func(wallOffset, bootOffset time.Duration) {
		for _, nodeIndex := range f.ListNodes() {
			faults := node.Faults{ClockOffsetMs: wallOffset.Milliseconds(), BootClockOffsetMs: bootOffset.Milliseconds()}
			fixture.RequireNoError(f.T, f.Node(nodeIndex).SetFaults(faults))
		}
	}
	setOffsets(0, bootClockLead)
	time.Sleep(8 * time.Second)
	for _, offset := range offsets {
		readElapsed := func() time.Duration { return cluster.Duration(f.Node(0).Control.Map().Header.ClockHistory.ElapsedMs) }
		previousElapsed := readElapsed()
		setOffsets(offset, bootClockLead+offset)
		f.WaitUntil(func() error {
			if increase := readElapsed() - previousElapsed; increase < time.Hour {
				return fmt.Errorf("the elapsed time has increased by %v, expected the offset %v", increase, offset)
			}
			return nil
		})
		injectFaults(f, random, func() { setOffsets(offset, bootClockLead+offset) })
	}
	setOffsets(0, bootClockLead+slices.Max(offsets))
	time.Sleep(8 * time.Second)
	f.ResetTime()
}

func TestHistoryAndUploadsExpireExactlyThroughFaults(t *testing.T) {
	t.Parallel()
	for seed := range *lifecycleSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { runLifecycleFaults(t, seed) })
		})
	}
}

func runLifecycleFaults(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 1))
	f := fixture.New(t, testcluster.Options{Seed: seed + 1, Settings: map[string]string{
		"collection_interval": "1s", "epoch_interval": "1s", "extent_max_age": "3s", "repack_age": "1s", "quarantine_period": "0s",
	}})
	f.SplitAt("due/e", "due/p", "due/u")
	f.RequireSuccess(http.MethodPut, "?versioning", fixture.EnableVersioning)
	histories := []struct{ key, written, expected string }{
		{"due/deleted", "a b -", ""},
		{"due/edited", "a - b c", "c"},
		{"retained", "a b - c d e", "c d e"},
		{"young", "a - b -", "a - b -"},
	}
	for _, history := range histories {
		f.PutVersions(history.key, history.written)
	}
	f.RequireSuccess(http.MethodPost, "due/upload?uploads", "")
	f.RequireSuccess(http.MethodPost, "young?uploads", "")
	const noncurrent = "<NoncurrentVersionExpiration><NoncurrentDays>%d</NoncurrentDays>%s</NoncurrentVersionExpiration>"
	const uploads = "<AbortIncompleteMultipartUpload><DaysAfterInitiation>%d</DaysAfterInitiation></AbortIncompleteMultipartUpload>"
	const markers = "<Expiration><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration>"
	f.PutRules(
		"<Prefix>due/</Prefix>", markers+fmt.Sprintf(noncurrent+uploads, 1, "", 1),
		"<Prefix>retained</Prefix>", fmt.Sprintf(noncurrent, 1, "<NewerNoncurrentVersions>2</NewerNoncurrentVersions>"),
		"<Prefix>young</Prefix>", markers+fmt.Sprintf(noncurrent+uploads, 3, "", 3),
	)

	var oneWrongSite [3]time.Duration
	oneWrongSite[random.IntN(3)] = 400 * lifecycle.Day
	injectFaultsWithClockOffsets(f, random, oneWrongSite)
	for _, history := range histories {
		f.RequireContents(history.key, history.written)
	}
	// A delete marker expires on the day after the last version that it hides.
	offsets := []time.Duration{2 * lifecycle.Day, 3 * lifecycle.Day}
	deadline, isDue := time.Now().Truncate(lifecycle.Day).Add(2*lifecycle.Day), false
	for _, offset := range offsets {
		siteOffsets := [3]time.Duration{offset, offset, offset}
		siteOffsets[random.IntN(3)] = time.Duration(random.IntN(800)-400) * lifecycle.Day
		isDue = !injectFaultsWithClockOffsets(f, random, siteOffsets).Before(deadline) || isDue
	}
	// An offset is a step if control first sees it after a restart, or if the boot clocks of two sites have gone back.
	if !isDue {
		t.Logf("control recorded the offsets %v as steps, so no rule is due yet", offsets)
		for _, history := range histories {
			f.RequireContents(history.key, history.written)
		}
		if listing := f.RequireSuccess(http.MethodGet, "?uploads", "").Body; strings.Count(listing, "<Upload>") != 2 {
			t.Errorf("the listing of uploads is %s, expected 2 uploads", listing)
		}
		injectFaultsAfterElapsedTime(f, random, offsets)
	}
	for _, history := range histories {
		f.RequireContents(history.key, history.expected)
	}
	f.RequireEntries(`Version:due/edited Version:retained Version:retained Version:retained
		DeleteMarker:young Version:young DeleteMarker:young Version:young Upload:young`)
}
