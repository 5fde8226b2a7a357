package server

import (
	"slices"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	controlclient "github.com/tristore/tristore/internal/control/client"
)

func TestSpareCountsAsWrittenUnlessItsWriterDeniesThat(t *testing.T) {
	runCluster(t, testOptions{}, func(t *testing.T, c *testCluster) {
		observer, writer := c.nodes[12], c.nodes[11]
		_, err := writer.AllocateExtents(t.Context(), cluster.AllocationRequest{WriterID: writer.writerID, Count: 1, Kind: cluster.CheckpointExtent, IsSpare: true})
		c.check(err)
		requireWritten := func(state string, expected bool) {
			time.Sleep(5 * time.Second)
			status, err := observer.GetStatus(t.Context())
			c.check(err)
			isWritten := slices.ContainsFunc(status.Groups, func(summary *clusterpb.GroupSummary) bool {
				return slices.ContainsFunc(summary.Classes, cluster.IsOpenForData)
			})
			if isWritten != expected {
				t.Errorf("the spare of %s counts as written: %t, expected %t", state, isWritten, expected)
			}
		}
		requireWritten("an idle writer", false)
		c.modifyReport(11, func(report *controlclient.Report) { report.HasWrittenSpare = true })
		requireWritten("a writer that has used one", true)
		c.modifyReport(11, func(report *controlclient.Report) { report.HasWrittenSpare = false })
		requireWritten("a writer that has sealed the used one", false)
		c.stop(11)
		requireWritten("a silent writer", true)
	})
}
