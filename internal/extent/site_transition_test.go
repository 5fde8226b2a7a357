package extent_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent/extenttest"
)

func (f *fixture) countUsedGroups() int {
	isUsed := map[uint32]bool{}
	for _, row := range f.listRows() {
		isUsed[cluster.ExtentGroupID(row.Id)] = true
	}
	return len(isUsed)
}

func (f *fixture) markNodesDown(isDown bool, nodeIDs ...uint32) {
	update := &clusterpb.MapUpdate{}
	for _, nodeID := range nodeIDs {
		node := f.Source.Map().Nodes[nodeID].CloneVT()
		node.Down = isDown
		update.Nodes = append(update.Nodes, node)
	}
	f.Source.Update(update)
}

func TestWriterOfALargeClusterKeepsItsGroupsThroughASiteOutage(t *testing.T) {
	const width, groupCount, slotsPerSite = 12, 20, 4
	runWithCluster(t, width, groupCount, func(t *testing.T, f *fixture) {
		writer := f.startWriter(writerConfig{})
		writeFor := func(duration time.Duration) (last storedRecord) {
			for startTime := time.Now(); time.Since(startTime) < duration; time.Sleep(200 * time.Millisecond) {
				last = f.writeRecords(writer, 1000)[0]
			}
			return last
		}
		writeFor(time.Second)
		expectedCount := f.countUsedGroups()

		nodeIDs := f.listSiteNodes(1)
		for _, nodeID := range nodeIDs {
			f.Network.Pause(nodeID)
		}
		writeFor(6 * time.Second)
		f.markNodesDown(true, nodeIDs...)
		writeFor(10 * time.Second)
		extenttest.RequireEqual(t, "groups used until the site returns", f.countUsedGroups(), expectedCount)

		// Most of the site returns at once, and the nodes of the writer's groups follow one by one.
		var lateNodeIDs [slotsPerSite][]uint32
		for _, row := range f.listRows() {
			for index := range lateNodeIDs {
				lateNodeIDs[index] = append(lateNodeIDs[index], f.FindNode(row.Id, 1+index*cluster.SiteCount).ID)
			}
		}
		nodeIDs = slices.DeleteFunc(nodeIDs, func(nodeID uint32) bool { return slices.Contains(slices.Concat(lateNodeIDs[:]...), nodeID) })
		for _, returningNodeIDs := range append([][]uint32{nodeIDs}, lateNodeIDs[:]...) {
			for _, nodeID := range returningNodeIDs {
				f.Network.Resume(nodeID)
			}
			f.markNodesDown(false, returningNodeIDs...)
			writeFor(3 * time.Second)
		}
		record := writeFor(3 * time.Second)
		extenttest.RequireEqual(t, "valid slots", f.findValidSlots(f.Client, record.Locator), erasure.AllSlots(width))
		extenttest.RequireEqual(t, "groups used", f.countUsedGroups(), expectedCount)
	})
}

func TestWriterOfALargeClusterKeepsItsGroupsWhenASiteIsKilled(t *testing.T) {
	runWithCluster(t, 12, 20, func(t *testing.T, f *fixture) {
		writer := f.startWriter(writerConfig{})
		f.writeRecords(writer, 1000)
		time.Sleep(time.Second)
		expectedCount := f.countUsedGroups()
		for _, nodeID := range f.listSiteNodes(1) {
			f.Nodes[nodeID-1].Stop()
		}
		for range 5 {
			time.Sleep(time.Second)
			f.writeRecords(writer, 1000)
		}
		extenttest.RequireEqual(t, "groups used", f.countUsedGroups(), expectedCount)
	})
}
