package recovery

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/encryption"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
	"github.com/tristore/tristore/test/filesearch/clustersearch"
)

func TestRecoveryListsNoRecoveredEmptyObject(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		f.RequireSuccess(http.MethodPut, "recovered", "")
		f.RequireSuccess(http.MethodPut, "?versioning", fixture.EnableVersioning)
		f.RequireSuccess(http.MethodPut, "recovered", "")
		f.RequireSuccess(http.MethodPut, "recovered", "")
		time.Sleep(fixture.MaxLostWrites)
		f.FailRecoveryExtentWrites()
		f.RequireSuccess(http.MethodPut, "lost-byte", "\x00")
		f.RequireSuccess(http.MethodPut, "lost-copy", "", "x-amz-copy-source", testcluster.Bucket+"/recovered")
		report := f.CrashAndRecover()
		client := f.NewRecoveryClient()
		defer client.Close()
		_, err := client.Recover(t.Context()) // It gives the client its map.
		fixture.RequireNoError(t, err)
		unindexed, _, err := client.ListUnindexed(t.Context(), report.IndexPoint)
		fixture.RequireNoError(t, err)
		var actual []string
		for _, listed := range unindexed {
			actual = append(actual, fmt.Sprintf("%s: %d", listed.Key, listed.Bytes))
		}
		if expected := fmt.Sprintf("lost-byte: %d, lost-copy: 0", encryption.ComputeStoredSize(1)); strings.Join(actual, ", ") != expected {
			t.Errorf("the listed keys and sizes are %q, expected %q", actual, expected)
		}
	})
}

// One extent has only markers, and another also has the records of live objects.
func TestEmptyObjectsOutlastTheErasureOfTheirMarkers(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, makeFastCollectionOptions())
		const erasedKey = "erased-empty-object"
		kept := f.PutObjects(0, "kept", 2)
		f.RequireSuccess(http.MethodPut, erasedKey, "")
		store, address := f.Node(0).Store, f.ToAddress("multipart")
		uploadID, err := store.CreateUpload(t.Context(), address, object.Upload{})
		fixture.RequireNoError(t, err)
		part, err := store.PutPart(t.Context(), address, uploadID, 1, object.Content{Body: fixture.Body{Reader: strings.NewReader("")}})
		fixture.RequireNoError(t, err)
		time.Sleep(fixture.MaxLostWrites)
		f.RequireSuccess(http.MethodPut, "empty", "")
		f.RequireSuccess(http.MethodPut, "copy", "", "x-amz-copy-source", testcluster.Bucket+"/empty")
		written := f.ListExtents(func(row *clusterpb.Extent) bool { return !cluster.IsRecoveryExtent(row.Id) })
		f.DeleteKeys([]string{erasedKey})
		_, err = fixture.CallAdmin(f, 0, adminapi.StartErasure, adminapi.Empty{})
		fixture.RequireNoError(t, err)
		f.WaitForErasure()
		for _, row := range written {
			fixture.RequireNoError(t, f.CheckFilesDeleted(row.Id))
		}
		if paths, err := clustersearch.FindText(f.Cluster, erasedKey); err != nil || len(paths) > 0 {
			t.Errorf("the erased key remains in %v, with error %v", paths, err)
		}

		_, err = store.CompleteUpload(t.Context(), address, uploadID, object.Completion{Size: -1, Parts: []object.Part{part}})
		fixture.RequireNoError(t, err)
		for _, key := range []string{"empty", "copy", address.Key} {
			if actual := f.RequireSuccess(http.MethodGet, key, "").Body; actual != "" {
				t.Errorf("key %s has the bytes %q, expected none", key, actual)
			}
		}
		f.RequireIntactObjects(0, kept)
		if audit, err := fixture.CallAdmin(f, 0, adminapi.Audit, adminapi.Empty{}); err != nil || audit.DanglingCount > 0 {
			t.Errorf("the audit gave %+v and error %v, expected no dangling entry", audit, err)
		}
	})
}
