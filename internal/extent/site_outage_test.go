package extent_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent/extenttest"
	"github.com/tristore/tristore/internal/peerhealth"
)

func TestSilentSiteDelaysAWriteOnlyByItsTimeout(t *testing.T) {
	// The offsets move the outage within the interval of the writer's periodic check.
	for _, offset := range []time.Duration{time.Millisecond, 30 * time.Millisecond, 60 * time.Millisecond} {
		t.Run(fmt.Sprint(offset), func(t *testing.T) {
			runWithCluster(t, 12, 1, func(_ *testing.T, f *fixture) {
				writer := f.startWriter(writerConfig{})
				f.writeRecords(writer, 1000)
				time.Sleep(offset)
				f.Network.Isolate(f.listSiteNodes(1)...)
				f.writeRecordWithin(writer, 100_000, 100*time.Millisecond+2*oneRoundTrip)
			})
		})
	}
}

func TestSiteThatReadsFoundSilentDelaysNoWrite(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		f.dependencies.Peers = peerhealth.NewView(f.Client.IsReachable)
		writer, reader := f.startWriter(writerConfig{}), f.startReader(readerConfig{})
		record := f.writeRecords(writer, 100_000)[0]
		time.Sleep(oneRoundTrip) // The last answers to the write arrive.
		f.Network.Isolate(f.listSiteNodes(1)...)
		f.requireReadable(reader, record)
		time.Sleep(100 * time.Millisecond)
		f.writeRecordWithin(writer, 1000, oneRoundTrip)
		extenttest.RequireEqual(t, "failovers", f.getCounter("tristore_extent_failovers_total"), 0)
	})
}

func TestSuddenSlowdownOfAllSitesIsNoOutageOfTheSlowest(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		writer := f.startWriter(writerConfig{})
		f.writeRecords(writer, 1000)
		f.setDriveSpeed(drivefs.Speed{SeekTime: 300 * time.Millisecond})
		for slot := range erasure.AllSlots(12).InSite(1).All() {
			f.Nodes[slot].Throttled.SetSpeed(drivefs.Speed{SeekTime: 550 * time.Millisecond})
		}
		f.writeRecords(writer, 1000)
		extenttest.RequireEqual(t, "failovers", f.getCounter("tristore_extent_failovers_total"), 0)
	})
}

func TestSiteThatReturnsNodeByNodeCausesOneChangeOfExtent(t *testing.T) {
	runWithCluster(t, 36, 1, func(t *testing.T, f *fixture) {
		writer := f.startWriter(writerConfig{})
		nodeIDs := f.listSiteNodes(1)
		for _, nodeID := range nodeIDs {
			f.Network.Pause(nodeID)
		}
		first := f.writeRecords(writer, 1000)[0]
		time.Sleep(5 * time.Second)
		var returns sync.WaitGroup
		defer returns.Wait()
		returns.Go(func() {
			for _, nodeID := range nodeIDs {
				f.Network.Resume(nodeID)
				time.Sleep(200 * time.Millisecond)
			}
		})
		record := first
		for attempt := 0; attempt < 500 && record.Locator.ExtentId == first.Locator.ExtentId; attempt++ {
			record = f.writeRecordWithin(writer, 1000, oneRoundTrip)
		}
		extenttest.RequireEqual(t, "valid slots", f.findValidSlots(f.Client, record.Locator), erasure.AllSlots(36))
	})
}
