package objects

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/erasure"
)

// checkUndecodableFindings compares the findings about undecodable stripes with expectedIDs.
func (f *fixture) checkUndecodableFindings(t *testing.T, expectedIDs ...string) error {
	status, err := adminapi.GetStatus.Call(t.Context(), f.NewAdminClient(0), adminapi.Empty{})
	var actualIDs []string
	for _, finding := range status.Findings {
		if finding.ID == "STRIPES_UNDECODABLE" || finding.ID == "DATA_UNRECOVERABLE" {
			actualIDs = append(actualIDs, finding.ID)
		}
	}
	if !slices.Equal(actualIDs, expectedIDs) {
		return errors.Join(err, fmt.Errorf("the findings are %v, expected %v", actualIDs, expectedIDs))
	}
	return err
}

func TestDataIsUnrecoverableOnlyIfTheIndexRefersToIt(t *testing.T) {
	for name, expectedIDs := range map[string][]string{"unreferenced": nil, "referenced": {"DATA_UNRECOVERABLE"}} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, f *fixture) {
				f.putObject("kept", generateBytes(1, 1000))
				f.putObject("damaged", generateBytes(2, 1000))
				damaged := f.getFirstLocator("damaged")
				f.waitUntilCollected()
				f.setCollectionInterval(time.Hour)
				time.Sleep(5 * time.Second)
				if expectedIDs == nil {
					f.deleteObject("damaged")
				}
				f.corruptStripe(damaged)
				f.Node(0).Control.ReportDamage(damaged.ExtentId, erasure.SlotSetOf(0))
				f.waitForExtent(damaged.ExtentId, (*clusterpb.Extent).GetUnrecoverable)
				requireError(t, f.checkUndecodableFindings(t, "STRIPES_UNDECODABLE"), nil)
				f.setCollectionInterval(2 * time.Second)
				time.Sleep(30 * time.Second)
				requireError(t, f.checkUndecodableFindings(t, expectedIDs...), nil)
				if actual, expected := f.isLossLogged.Load(), expectedIDs != nil; actual != expected {
					t.Errorf("a log record reports unrecoverable data: %v, expected %v", actual, expected)
				}
			}, "audit_period=1h")
		})
	}
}
