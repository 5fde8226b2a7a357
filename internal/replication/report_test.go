package replication_test

import (
	"slices"
	"testing"
	"time"

	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

func TestReportOmitsSilentFollowerAndWakesNothing(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.put("key", "a")
		c.Crash(9)
		time.Sleep(3 * time.Second)
		messageCount := c.sumMetric("sent_messages_total")
		report, err := c.Host(c.WaitForLeader(rootGroupID)).Report(&pb.ReportRequest{})
		if err != nil || len(report.ReplicaSets) != 1 || len(report.Unready) != 0 {
			t.Fatalf("the report is %v, with error %v", report, err)
		}
		for _, member := range report.ReplicaSets[0].Members {
			requireEqual(t, "IsCaughtUp", member.IsCaughtUp, member.NodeId != 9)
		}
		time.Sleep(time.Second)
		requireEqual(t, "message count", c.sumMetric("sent_messages_total"), messageCount)
	})
}

// The site without a leader campaigns, and each campaign makes the followers of the third site probe the leader.
func TestReportCountsFollowersThatProbeTheLeader(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.moveLeader(rootGroupID, 1)
		c.put("key", "a")
		c.Network.Partition(listSiteNodes(0), listSiteNodes(1))
		time.Sleep(3 * time.Second)
		for range 1000 {
			time.Sleep(siteRoundTrip / 2)
			report, err := c.Host(1).Report(&pb.ReportRequest{})
			if err != nil || len(report.ReplicaSets) != 1 {
				t.Fatalf("the report is %v, with error %v", report, err)
			}
			for _, member := range report.ReplicaSets[0].Members {
				requireEqual(t, "IsCaughtUp", member.IsCaughtUp, !slices.Contains(listSiteNodes(1), member.NodeId))
			}
		}
	})
}

// BenchmarkReport measures the reports of all stores of a cell with 10,000 idle groups.
func BenchmarkReport(b *testing.B) {
	c := newSocketCluster(b, 10_000)
	for name, request := range map[string]*pb.ReportRequest{"totals": {}, "groups": {Spans: []*pb.GroupSpan{{}}}} {
		b.Run(name, func(b *testing.B) {
			byteCount := 0
			for b.Loop() {
				for _, host := range c.hosts {
					report, err := host.Report(request)
					if err != nil {
						b.Fatal(err)
					}
					byteCount += report.SizeVT()
				}
			}
			b.ReportMetric(float64(byteCount)/float64(b.N), "report-bytes/op")
		})
	}
}
