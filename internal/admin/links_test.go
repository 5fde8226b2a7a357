package admin_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/testcluster"
)

func TestSiteBetweenAFailedLinkIsNotSafeToStop(t *testing.T) {
	runCluster(t, testcluster.Options{}, func(f *fixture) {
		f.client = f.NewAdminClient(f.ListSite(0)[0])
		checkSite := func(site int) adminapi.SafetyResult {
			return call(f, adminapi.CheckStop, adminapi.TargetRequest{Targets: f.listNames(f.ListSite(site)...)})
		}
		f.Network.Partition(f.ListNodeIDs(f.ListSite(1)...), f.ListNodeIDs(f.ListSite(2)...))
		time.Sleep(30 * time.Second)
		if safety := checkSite(0); safety.Safe || !strings.Contains(strings.Join(safety.Reasons, ";"), "receives nothing from") {
			f.t.Fatalf("the result for the only connected site is %+v, expected a refusal that names the link", safety)
		}
		if safety := checkSite(1); !safety.Safe {
			f.t.Errorf("the result for one end of the failed link is %+v, expected an approval", safety)
		}
		f.waitForFinding("LINK_DOWN")

		f.Network.Heal()
		f.waitForStatus("convergence", func(status adminapi.Status) bool { return status.Converged })
		if safety := checkSite(0); !safety.Safe {
			f.t.Errorf("the result with all links is %+v, expected an approval", safety)
		}
	})
}

func TestScansSucceedWithTheLeaderBehindAFailedLink(t *testing.T) {
	runCluster(t, testcluster.Options{}, func(f *fixture) {
		f.cutLinkToIndexLeader()
		if report := call(f, adminapi.Audit, adminapi.Empty{}); report.KeyCount == 0 || report.SuspectExtentCount != 0 {
			f.t.Errorf("the audit is %+v, expected keys and no suspect extent", report)
		}
		if report := call(f, adminapi.ListDamaged, adminapi.Empty{}); len(report.Objects) != 0 {
			f.t.Errorf("the report is %+v, expected no object", report)
		}
	})
}

func TestHealthReportsNoOutageWithTheLeaderBehindAFailedLink(t *testing.T) {
	runCluster(t, testcluster.Options{}, func(f *fixture) {
		f.cutLinkToIndexLeader()
		for _, finding := range call(f, adminapi.GetStatus, adminapi.Empty{}).Findings {
			if finding.ID == "INDEX_UNAVAILABLE" {
				f.t.Errorf("health reports INDEX_UNAVAILABLE for %v, whose requests are relayed", finding.Affected)
			}
		}
	})
}

// The leader keeps a quorum with the third site.
func TestEverySiteReportsAFailedLinkBetweenTwoSitesAlike(t *testing.T) {
	runCluster(t, testcluster.Options{}, func(f *fixture) {
		leaderName := call(f, adminapi.ListRanges, adminapi.Empty{}).Ranges[0].Leader
		leaderSite := slices.Index(f.listNames(f.ListNodes()...), leaderName) % cluster.SiteCount
		f.Network.Partition(f.ListNodeIDs(f.ListSite(leaderSite)...), f.ListNodeIDs(f.ListSite((leaderSite+1)%cluster.SiteCount)...))
		time.Sleep(30 * time.Second)
		var descriptions []string
		for site := range cluster.SiteCount {
			f.client = f.NewAdminClient(f.ListSite(site)[0])
			var findingIDs []string
			for _, finding := range call(f, adminapi.GetStatus, adminapi.Empty{}).Findings {
				findingIDs = append(findingIDs, finding.ID)
			}
			listed := call(f, adminapi.ListRanges, adminapi.Empty{}).Ranges[0]
			descriptions = append(descriptions, fmt.Sprint(findingIDs, listed.State, listed.Leader))
		}
		if len(slices.Compact(descriptions)) != 1 || !strings.Contains(descriptions[0], "LINK_DOWN") || strings.Contains(descriptions[0], "UNAVAILABLE") {
			f.t.Errorf("the sites report %q, expected LINK_DOWN and no outage from each", descriptions)
		}
	})
}

func TestRangeBehindAFailedLinkHasItsLeadersStatus(t *testing.T) {
	runCluster(t, testcluster.Options{}, func(f *fixture) {
		for _, key := range []string{"a", "z"} { // The second range lists the second split.
			call(f, adminapi.SplitRanges, adminapi.SplitRequest{Bucket: testcluster.Bucket, Keys: []string{key}})
		}
		time.Sleep(10 * time.Second)
		f.cutLinkToIndexLeader()
		// Only the leader reports the splits.
		if listed := call(f, adminapi.ListRanges, adminapi.Empty{}).Ranges[1]; listed.State != adminapi.RangeServing || len(listed.Splits) == 0 {
			f.t.Errorf("the range is %+v, expected a serving one with its split", listed)
		}
	})
}

// cutLinkToIndexLeader directs f.client to a node in another site than the leader, and blocks the link between the two.
func (f *fixture) cutLinkToIndexLeader() {
	leaderName := call(f, adminapi.LocateObject, adminapi.ObjectRequest{Bucket: testcluster.Bucket, Key: "key-0"}).Range.Leader
	leaderIndex := slices.Index(f.listNames(f.ListNodes()...), leaderName)
	servingSite := 0
	if slices.Contains(f.ListSite(0), leaderIndex) {
		servingSite = 1
	}
	servingIndex := f.ListSite(servingSite)[0]
	f.client = f.NewAdminClient(servingIndex)
	f.Network.Partition(f.ListNodeIDs(servingIndex), f.ListNodeIDs(leaderIndex))
	time.Sleep(10 * time.Second)
}
