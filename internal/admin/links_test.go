package admin_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/testcluster"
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
