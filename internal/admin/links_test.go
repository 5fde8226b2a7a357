package admin_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/knownissue"
)

func TestSiteBetweenAFailedLinkIsNotSafeToStop(t *testing.T) {
	runCluster(t, testcluster.Options{}, func(f *fixture) {
		f.client = f.NewAdminClient(f.ListSite(0)[0])
		checkSite := func(site int) adminapi.Verdict {
			return call(f, adminapi.CheckStop, adminapi.TargetRequest{Targets: f.listNames(f.ListSite(site)...)})
		}
		f.Network.Partition(f.ListNodeIDs(f.ListSite(1)...), f.ListNodeIDs(f.ListSite(2)...))
		time.Sleep(30 * time.Second)
		if verdict := checkSite(0); verdict.Safe || !strings.Contains(strings.Join(verdict.Reasons, ";"), "receives nothing from") {
			f.t.Fatalf("the verdict for the only connected site is %+v, expected a refusal that names the link", verdict)
		}
		if verdict := checkSite(1); !verdict.Safe {
			f.t.Errorf("the verdict for one end of the failed link is %+v, expected an approval", verdict)
		}
		f.waitForFinding("LINK_DOWN")

		f.Network.Heal()
		f.waitForStatus("convergence", func(status adminapi.Status) bool { return status.Converged })
		if verdict := checkSite(0); !verdict.Safe {
			f.t.Errorf("the verdict with all links is %+v, expected an approval", verdict)
		}
	})
}

// The serving node gets no report from the leader, but its reads are relayed.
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
	knownissue.ExpectFailure(t, knownissue.Issue{Symptom: `health reports INDEX_UNAVAILABLE`, IsIntermittent: true})
	runCluster(t, testcluster.Options{}, func(f *fixture) {
		f.cutLinkToIndexLeader()
		for _, finding := range call(f, adminapi.GetStatus, adminapi.Empty{}).Findings {
			if finding.ID == "INDEX_UNAVAILABLE" {
				f.t.Errorf("health reports INDEX_UNAVAILABLE for %v, whose requests are relayed", finding.Affected)
			}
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
