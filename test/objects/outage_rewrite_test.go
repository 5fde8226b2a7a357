package objects

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/erasure"
)

// putPair stores the keys prefix+"kept" and prefix+"deleted" in one extent, and returns the locator of the first.
func (f *fixture) putPair(prefix string, kept []byte, deletedSize int) *clusterpb.Locator {
	for range 10 {
		f.putObject(prefix+"kept", kept)
		f.putObject(prefix+"deleted", generateBytes(2, deletedSize))
		if locator := f.getFirstLocator(prefix + "kept"); locator.ExtentId == f.getFirstLocator(prefix+"deleted").ExtentId {
			return locator
		}
	}
	f.t.Fatal("no extent holds both objects")
	return nil
}

func TestOutageRewritesOnlyExtentsThatLackTheAbsentSite(t *testing.T) {
	for name, test := range map[string]struct{ absentSite, deletedSize int }{"compaction": {2, 300_000}, "erasure": {1, 1000}} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, f *fixture) {
				kept := generateBytes(1, 100_000)
				threeSite := f.putPair("before/", kept, test.deletedSize)
				f.Kill(f.ListSite(test.absentSite)...)
				time.Sleep(10 * time.Second)
				twoSite := f.putPair("during/", kept, test.deletedSize)
				time.Sleep(30 * time.Second)
				f.deleteObject("before/deleted")
				f.deleteObject("during/deleted")
				f.waitUntilDeleted(twoSite.ExtentId)
				output := f.getFirstLocator("during/kept")
				if output.Geometry != twoSite.Geometry {
					t.Errorf("the output has geometry %v, expected %v", erasure.Geometry(output.Geometry), erasure.Geometry(twoSite.Geometry))
				}
				time.Sleep(70 * time.Second) // It exceeds erasure_period.
				if !f.getFirstLocator("before/kept").EqualVT(threeSite) || !f.getFirstLocator("during/kept").EqualVT(output) {
					t.Error("an extent with three sites, or one without garbage, was rewritten")
				}
				f.requireWaitingRewriteReported()
				f.requireContent(0, "during/kept", kept)

				f.Start(f.ListSite(test.absentSite)...)
				f.waitUntilDeleted(threeSite.ExtentId)
				f.waitUntilDeleted(output.ExtentId)
				f.requireContent(0, "before/kept", kept)
				f.requireContent(0, "during/kept", kept)
			}, "erasure_period=1m", "audit_period=1d")
		})
	}
}

func (f *fixture) requireWaitingRewriteReported() {
	status, err := adminapi.GetStatus.Call(f.t.Context(), f.NewAdminClient(0), adminapi.Empty{})
	if !slices.ContainsFunc(status.Findings, func(finding adminapi.Finding) bool { return finding.ID == "REWRITES_WAITING" }) {
		f.t.Errorf("the findings are %+v with error %v, expected REWRITES_WAITING", status.Findings, err)
	}
	erasure, err := adminapi.GetErasure.Call(f.t.Context(), f.NewAdminClient(0), adminapi.Empty{})
	if !strings.Contains(fmt.Sprint(erasure.Remaining), "1 to rewrite once site site") {
		f.t.Errorf("the remaining locations are %v with error %v, expected an extent that waits for the site", erasure.Remaining, err)
	}
}
