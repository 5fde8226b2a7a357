package administration

import (
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// A seal during the outage of the writer's site cannot verify the shards of that site. They are complete, but
// count as missing until repair has read them.
func TestSiteMarginIsALowerBoundUntilRepairVerifiesAReturnedSite(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, SiteRTT: 20 * time.Millisecond, Settings: map[string]string{"writer_lease": "6s"}})
		site := f.ListSite(2)
		object, err := f.Node(0).Index.Get(t.Context(), index.Key{BucketID: f.BucketID, Name: f.PutObjects(site[0], "photo", 20)[0]})
		fixture.RequireNoError(t, err)
		extentID := object.Locators[0].ExtentId
		time.Sleep(time.Second)
		f.Kill(site...)
		time.Sleep(30 * time.Second)
		row, err := f.Node(0).Control.GetExtent(t.Context(), extentID)
		fixture.RequireNoError(t, err)
		if expected := erasure.AllSlots(12).InSite(2); !cluster.IsSealedData(row) || row.MissingSlots() != expected {
			t.Fatalf("the row is {%v}, expected a seal that lacks slots %v", row, expected)
		}

		for slot := range row.MissingSlots().All() {
			shard := drive.LocateShard(f.Node(0).Control.Map(), extentID, slot)
			path := drive.ShardFilePath(extentID, slot)
			entries, err := f.Disks(f.FindNodeIndex(shard.NodeID)).Drives[0].List(filepath.Dir(path))
			fixture.RequireNoError(t, err)
			isComplete := func(entry drivefs.Entry) bool {
				return entry.Name == filepath.Base(path) && entry.Size == int64(row.BlockCount)*drive.BlockSize
			}
			if !slices.ContainsFunc(entries, isComplete) {
				t.Errorf("the drive of slot %d has the files %v, expected %d blocks in %s", slot, entries, row.BlockCount, path)
			}
		}

		f.Start(site...)
		hasSeenLowerBound := false
		for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(20 * time.Millisecond) {
			status, err := fixture.CallAdmin(f, 0, adminapi.GetStatus, adminapi.Empty{})
			fixture.RequireNoError(t, err)
			margins := status.Redundancy
			if margins.MinimumMargin == 4 && margins.MinimumSiteMargin == 2 {
				break
			}
			if time.Now().After(deadline) {
				t.Fatalf("the margins after 30 s are %d and %d, expected 4 and 2", margins.MinimumMargin, margins.MinimumSiteMargin)
			}
			if margins.MinimumMargin == 2 && margins.MinimumSiteMargin < 0 && status.Sites[2].NodesUp == len(site) {
				hasSeenLowerBound = true
				if !slices.ContainsFunc(status.Findings, func(finding adminapi.Finding) bool { return finding.ID == "REPAIR_PENDING" }) {
					t.Errorf("the findings are %v, expected REPAIR_PENDING", status.Findings)
				}
			}
		}
		if !hasSeenLowerBound {
			t.Error("no status counted the unverified shards as missing while their nodes were up")
		}
	})
}
