package administration

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/maintenance/gc"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

func TestStalledCollectionIsReportedUntilItContinues(t *testing.T) {
	t.Parallel()
	runStalledCollection(t, func(*fixture.Fixture) {})
}

func TestAgeOfOverdueWorkContinuesUnderANewControlLeader(t *testing.T) {
	t.Parallel()
	runStalledCollection(t, func(f *fixture.Fixture) {
		leaderIndex, _ := f.FindLeader(node.ControlStoreDirectory)
		f.EnsureLeader((leaderIndex+1)%3, node.ControlStoreDirectory)
	})
}

// runStalledCollection calls interrupt shortly before the bound. The collector hangs, so no job reports a failure.
func runStalledCollection(t *testing.T, interrupt func(*fixture.Fixture)) {
	synctest.Test(t, func(t *testing.T) {
		resumed := make(chan struct{})
		resume := sync.OnceFunc(func() { close(resumed) })
		f := fixture.New(t, testcluster.Options{
			Seed: 1, Settings: map[string]string{"extent_max_age": "10s", "epoch_interval": "2s", "collection_interval": "2s", "writer_lease": "6s"},
			Hook: func(ctx context.Context, _ int, point fault.Point) {
				if point == gc.PointBeforeQuarantine {
					select {
					case <-resumed:
					case <-ctx.Done():
					}
				}
			},
		})
		isReported := func() bool {
			status, err := fixture.CallAdmin(f, 0, adminapi.GetStatus, adminapi.Empty{})
			fixture.RequireNoError(t, err)
			return slices.ContainsFunc(status.Findings, func(finding adminapi.Finding) bool {
				return finding.ID == "WORK_OVERDUE" && strings.HasPrefix(finding.Affected[0], "collection")
			})
		}
		f.SendRequest(0, "PUT", "photo", "content")
		f.SendRequest(0, "DELETE", "photo", "")
		time.Sleep(2 * time.Minute) // The bound is 152 s.
		if isReported() {
			t.Fatal("WORK_OVERDUE is reported within the bound")
		}
		interrupt(f)
		time.Sleep(50 * time.Second)
		if !isReported() {
			t.Fatal("WORK_OVERDUE is not reported after the bound")
		}
		resume()
		time.Sleep(20 * time.Second)
		if isReported() {
			t.Fatal("WORK_OVERDUE is reported after the collection")
		}
	})
}
