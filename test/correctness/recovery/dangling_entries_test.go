package recovery

import (
	"bytes"
	"context"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/maintenance/audit"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/recovery"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

type emptyExtentTable struct{ cluster.ExtentTable }

func (emptyExtentTable) GetExtents(context.Context, []uint64) ([]*clusterpb.Extent, error) {
	return nil, nil
}

func TestAuditListsAPageOfDanglingKeysBetweenDistantSites(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2, SiteRTT: 100 * time.Millisecond})
		keys := f.PutObjects(0, "key", 200)
		startTime := time.Now()
		report, err := audit.Run(t.Context(), f.Node(0).Index, emptyExtentTable{}, nil, nil)
		entries := report.Dangling
		if err != nil || len(entries) != len(keys) {
			t.Errorf("the audit listed %d entries with error %v, expected %d", len(entries), err, len(keys))
		}
		// A page of 4,096 keys has a timeout of 30 s.
		if elapsed := time.Since(startTime); elapsed > 4*time.Second {
			t.Errorf("the audit took %v of virtual time, expected at most 4 s", elapsed)
		}
	})
}

// All attempts of a copy have one version ID, although their sources can differ.
func TestAcceptedLossMovesNoRowToOtherBytesOfItsVersionID(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2, Settings: map[string]string{
			"extent_max_age": "4s", "epoch_interval": "2s", "collection_interval": "2s", "quarantine_period": "10s",
		}})
		f.RequireSuccess(http.MethodPut, "key", "right")
		row, err := f.Node(0).Index.Get(t.Context(), index.Key{BucketID: f.BucketID, Name: "key"})
		fixture.RequireNoError(t, err)
		time.Sleep(fixture.MaxLostWrites)
		copies := f.CopyNodeDisks(f.ListNodes()...)
		for nodeIndex, disks := range copies {
			copies[nodeIndex] = testcluster.Disks{Index: disks.Index}
		}
		f.DeleteKeys([]string{"key"})
		_, err = fixture.CallAdmin(f, 0, adminapi.StartErasure, adminapi.Empty{})
		fixture.RequireNoError(t, err)
		f.WaitUntil(func() error { return f.CheckFilesDeleted(row.Locators[0].ExtentId) })
		content := object.Content{Body: fixture.Body{Reader: bytes.NewReader([]byte("wrong"))}, Size: int64(row.Size), VersionID: row.VersionId}
		_, err = f.Node(0).Store.Put(t.Context(), f.ToAddress("key"), content, object.Metadata{}, object.Conditions{})
		fixture.RequireNoError(t, err)
		f.CrashAndRestore(copies)
		f.Start(f.ListNodes()...)
		time.Sleep(fixture.MaxLostWrites)
		report := f.AcceptDataLoss(f.ListNodes()...)
		if !slices.ContainsFunc(report.DanglingKeys, func(key recovery.DanglingKey) bool { return key.Key == "key" }) {
			t.Errorf("the key is not listed as dangling, and has the bytes %q", f.SendRequest(0, http.MethodGet, "key", "").Body)
		}
	})
}
