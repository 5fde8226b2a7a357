package server

import (
	"errors"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	controlclient "github.com/tristore/tristore/internal/control/client"
	"github.com/tristore/tristore/internal/erasure"
)

// One allocation before the reports would reissue the ID of the stored extent, and hide the rollback.
func TestFirstAllocationAfterARestartWaitsForTheReportsOfDrives(t *testing.T) {
	for name, test := range map[string]struct {
		holders  erasure.SlotSet
		expected error
	}{
		"one drive has a later extent":                     {erasure.SlotSetOf(0), nil},
		"a later extent has a durable stripe in two sites": {erasure.SlotSetOf(0, 1, 3, 4, 6, 7), cluster.ErrNoWritableGroup},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, testOptions{}, func(t *testing.T, c *testCluster) {
				lastID := c.allocate(c.nodes[1], 1)[0].Id
				isHolder := map[uint64]bool{}
				for slot := range test.holders.All() {
					isHolder[c.nodes[1].Map().Groups[cluster.ExtentGroupID(lastID)].DriveIds[slot]] = true
				}
				nodeIDs := c.listNodes(nil)
				setListing := func(isListing bool) {
					for _, nodeID := range nodeIDs {
						c.modifyReport(nodeID, func(report *controlclient.Report) {
							for _, drive := range report.Drives {
								drive.Listing = isListing
								if !isListing && isHolder[drive.Id] {
									drive.LastExtentSequence = cluster.GetExtentSequence(lastID) + 1
								}
							}
						})
					}
				}
				c.stop(nodeIDs...)
				setListing(true)
				c.start(nodeIDs...)
				c.waitUntil("a heartbeat", c.nodes[1].HasReachedLeader)
				time.AfterFunc(time.Second, func() { setListing(false) })
				_, err := c.nodes[1].AllocateExtents(t.Context(), cluster.AllocationRequest{WriterID: c.nodes[1].writerID, Count: 1})
				if !errors.Is(err, test.expected) {
					t.Errorf("the allocation gave error %v, expected %v", err, test.expected)
				}
			})
		})
	}
}
