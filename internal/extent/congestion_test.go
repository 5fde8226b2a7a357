package extent_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/extent/extenttest"
	"github.com/tristore/tristore/internal/extent/writer"
	"github.com/tristore/tristore/internal/peerhealth"
)

// limitSite gives each node of site that bandwidth.
func (f *fixture) limitSite(site int, bytesPerSecond int64) {
	f.Network.SetBandwidth(bytesPerSecond, f.listSiteNodes(site)...)
}

func (f *fixture) startObservedWriter() (*writer.Writer, *peerhealth.View) {
	f.dependencies.Peers = peerhealth.NewView(f.Client.IsReachable)
	target := f.startWriter(writerConfig{})
	f.writeRecords(target, 100)
	return target, f.dependencies.Peers
}

func requireSlowSites(t *testing.T, peers *peerhealth.View, expected ...uint32) {
	t.Helper()
	if actual := peers.ListSlowSites(); !slices.Equal(actual, expected) {
		t.Errorf("the slow sites are %v, expected %v", actual, expected)
	}
}

func TestOverloadOfTheLinksWaitsInTheGateway(t *testing.T) {
	runWithCluster(t, 12, 2, func(t *testing.T, f *fixture) {
		const capacityPerSecond, secondCount = 15, 10 // Six data slots at 0.5 MB/s.
		target, peers := f.startObservedWriter()
		record := f.writeRecords(target, 100)[0]
		f.limitSite(1, 500e3)
		f.limitSite(2, 500e3)
		var burst sync.WaitGroup
		var refusedCount int
		burst.Go(func() { refusedCount, _ = f.offerUploads(t, target, 10*capacityPerSecond, secondCount*time.Second) })
		time.Sleep(5 * time.Second)
		// The read shares its connection with the units of a stripe.
		latency := f.probeSlot(record, 1, 1, func() { time.Sleep(4 * time.Second) })
		burst.Wait()
		const offeredCount = 10*capacityPerSecond*secondCount + 1 // offerUploads rounds its interval down.
		if admittedCount := offeredCount - refusedCount; admittedCount < capacityPerSecond*secondCount*8/10 || latency > 300*time.Millisecond {
			t.Errorf("%d uploads admitted, and a read took %v; expected 80%% of %d and at most 300ms", admittedCount, latency, capacityPerSecond*secondCount)
		}
		requireSlowSites(t, peers)
		extenttest.RequireEqual(t, "two-site stripes", f.getCounter("tristore_extent_two_site_stripes_total"), 0)
		time.Sleep(time.Second)
		if refusedCount, maxLatency := f.offerUploads(t, target, capacityPerSecond/2, 5*time.Second); refusedCount > 0 || maxLatency > 200*time.Millisecond {
			t.Errorf("after the burst, %d uploads refused and a latency of up to %v, expected none and at most 200ms", refusedCount, maxLatency)
		}
	})
}

func TestPauseOfASiteDuringCongestionCausesNoTwoSiteStripe(t *testing.T) {
	for _, pause := range []time.Duration{700 * time.Millisecond, time.Hour} {
		runWithCluster(t, 12, 2, func(t *testing.T, f *fixture) {
			target, _ := f.startObservedWriter()
			f.limitSite(1, 500e3)
			f.limitSite(2, 500e3)
			time.AfterFunc(3*time.Second, func() { f.Network.Isolate(f.listSiteNodes(1)...) })
			defer time.AfterFunc(3*time.Second+pause, f.Network.Heal).Stop()
			f.offerUploads(t, target, 30, 7*time.Second)
			extenttest.RequireEqual(t, "two-site stripes were written", f.getCounter("tristore_extent_two_site_stripes_total") > 0, pause == time.Hour)
		})
	}
}

func TestSlowSiteIsAvoidedUntilItHasRecovered(t *testing.T) {
	runWithCluster(t, 12, 2, func(t *testing.T, f *fixture) {
		target, peers := f.startObservedWriter()
		f.limitSite(1, 500e3)
		if refusedCount, maxLatency := f.offerUploads(t, target, 30, 30*time.Second); refusedCount > 0 || maxLatency > time.Second {
			t.Errorf("%d uploads refused and a latency of up to %v, expected none and at most 1s", refusedCount, maxLatency)
		}
		requireSlowSites(t, peers, 1)
		f.limitSite(1, 0)
		f.writeRecordsFor(target, 30*time.Second)
		requireSlowSites(t, peers)
		_, hasTwoSites := getGeometry(f.writeRecords(target, 100)[0]).ExcludedSite()
		extenttest.RequireEqual(t, "the geometry has two sites", hasTwoSites, false)
	})
}

func TestSlowSiteIsUsedIfAnotherFails(t *testing.T) {
	runWithCluster(t, 12, 2, func(t *testing.T, f *fixture) {
		target, peers := f.startObservedWriter()
		f.limitSite(1, 500e3)
		f.offerUploads(t, target, 30, 3*time.Second)
		requireSlowSites(t, peers, 1)
		f.Network.Isolate(f.listSiteNodes(2)...)
		f.writeRecordWithin(target, 1000, 3*time.Second) // The congestion of site 1 is remembered for 2 s.
	})
}

func TestSlowSiteIsUsedIfTheOthersCannotTakeItsLoad(t *testing.T) {
	runWithCluster(t, 12, 2, func(t *testing.T, f *fixture) {
		target, peers := f.startObservedWriter()
		f.limitSite(1, 900e3)
		f.limitSite(2, 2e6) // Two sites need 3 MB/s on each node.
		f.offerUploads(t, target, 30, 8*time.Second)
		twoSiteStripeCount := f.getCounter("tristore_extent_two_site_stripes_total")
		f.offerUploads(t, target, 30, 3*time.Second)
		requireSlowSites(t, peers)
		extenttest.RequireEqual(t, "two sites were tried", twoSiteStripeCount > 0, true)
		extenttest.RequireEqual(t, "two-site stripes", f.getCounter("tristore_extent_two_site_stripes_total"), twoSiteStripeCount)
	})
}

func TestReadsAvoidASlowSite(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		records := f.writeSealedRecords(120_000)
		f.dependencies.Peers = peerhealth.NewView(f.Client.IsReachable)
		reader := f.startReader(readerConfig{})
		f.requireReadable(reader, records...)
		f.limitSite(1, 60e3)
		for endTime := time.Now().Add(5 * time.Second); time.Now().Before(endTime); {
			f.requireReadable(reader, records...)
		}
		requireSlowSites(t, f.dependencies.Peers, 1)
		startTime := time.Now()
		f.requireReadable(reader, records...)
		if actual := time.Since(startTime); actual > oneRoundTrip {
			t.Errorf("the read takes %v, expected at most %v", actual, oneRoundTrip)
		}
	})
}

func TestUnitsOfAnAbortedStripeLeaveTheSendQueues(t *testing.T) {
	runWithCluster(t, 12, 2, func(t *testing.T, f *fixture) {
		target, _ := f.startObservedWriter()
		f.limitSite(1, 10e3)
		// Stripes that close at one time are sent in any order, so the first record precedes the others.
		upload := target.NewUpload()
		defer upload.Release()
		waitForFirst := f.startWrite(upload, 1_000_000)
		time.Sleep(50 * time.Millisecond)
		f.writeRecords(target, slices.Repeat([]int{1_000_000}, 7)...)
		_, err := waitForFirst()
		extenttest.RequireNoError(t, err)
		// Each of the four sockets has taken only the unit of the first record.
		const maxStragglerBytes = 4 * 1_050_000 / 6
		time.Sleep(oneRoundTrip)
		if actual := target.MeasureBacklog().StragglerBytes; actual > maxStragglerBytes {
			t.Errorf("%d bytes of aborted stripes remain, expected at most %d", actual, maxStragglerBytes)
		}
	})
}

func TestUploadsAreRefusedWhileNothingCompletes(t *testing.T) {
	runWithCluster(t, 12, 2, func(t *testing.T, f *fixture) {
		target, _ := f.startObservedWriter()
		f.setDriveSpeed(drivefs.Speed{SeekTime: time.Minute})
		var refusalErr error
		time.AfterFunc(6*time.Second, func() {
			for range 20 {
				refusalErr = target.Admit(0, photoSize)
			}
			f.setDriveSpeed(drivefs.Speed{})
		})
		f.offerUploads(t, target, 50, 7*time.Second)
		extenttest.RequireEqual(t, "an upload was refused after 6s", refusalErr != nil, true)
		time.Sleep(time.Second)
		refusedCount, _ := f.offerUploads(t, target, 50, time.Second)
		extenttest.RequireEqual(t, "refusals after the stall", refusedCount, 0)
	})
}

func TestLargeUploadsAreRefusedLikeSmallOnesInAnOverloadOfTheLinks(t *testing.T) {
	runWithCluster(t, 12, 2, func(t *testing.T, f *fixture) {
		const attemptCount = 200
		target, _ := f.startObservedWriter()
		countAdmittedLargeUploads := func() (admittedCount int) {
			for range attemptCount {
				if target.Admit(0, 2*minBulkRecordSize) == nil {
					admittedCount++
				}
				time.Sleep(19 * time.Millisecond)
			}
			return admittedCount
		}
		f.limitSite(1, 500e3)
		f.limitSite(2, 500e3)
		var burst sync.WaitGroup
		burst.Go(func() { f.offerUploads(t, target, 150, 9*time.Second) }) // Ten times the capacity.
		time.Sleep(5 * time.Second)
		if actual := countAdmittedLargeUploads(); actual == 0 || actual > attemptCount/4 {
			t.Errorf("%d of %d large uploads admitted in the overload, expected some and at most a quarter", actual, attemptCount)
		}
		burst.Wait()
		time.Sleep(time.Second)
		extenttest.RequireEqual(t, "large uploads admitted afterwards", countAdmittedLargeUploads(), attemptCount)
	})
}
