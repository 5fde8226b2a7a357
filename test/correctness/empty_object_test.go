package correctness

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
	"github.com/tristore/tristore/test/filesearch/clustersearch"
)

func TestRecoveryListsNoRecoveredEmptyObject(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		f.requireSuccess(http.MethodPut, "recovered", "")
		f.requireSuccess(http.MethodPut, "?versioning", enableVersioning)
		f.requireSuccess(http.MethodPut, "recovered", "")
		f.requireSuccess(http.MethodPut, "recovered", "")
		time.Sleep(maxLostWrites)
		f.failRecoveryExtentWrites()
		f.requireSuccess(http.MethodPut, "lost-byte", "\x00")
		f.requireSuccess(http.MethodPut, "lost-copy", "", "x-amz-copy-source", testcluster.Bucket+"/recovered")
		report := f.crashAndRecover()
		client := f.NewRecoveryClient()
		defer client.Close()
		_, err := client.Recover(t.Context()) // It gives the client its map.
		requireNoError(t, err)
		unindexed, _, err := client.ListUnindexed(t.Context(), report.IndexPoint)
		requireNoError(t, err)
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
		f := newFixture(t, makeFastCollectionOptions())
		const erasedKey = "erased-empty-object"
		kept := f.putObjects(0, "kept", 2)
		f.requireSuccess(http.MethodPut, erasedKey, "")
		store, address := f.Node(0).Store, f.toAddress("multipart")
		uploadID, err := store.CreateUpload(t.Context(), address, object.Upload{})
		requireNoError(t, err)
		part, err := store.PutPart(t.Context(), address, uploadID, 1, object.Content{Body: body{strings.NewReader("")}})
		requireNoError(t, err)
		time.Sleep(maxLostWrites)
		f.requireSuccess(http.MethodPut, "empty", "")
		f.requireSuccess(http.MethodPut, "copy", "", "x-amz-copy-source", testcluster.Bucket+"/empty")
		written := f.listExtents(func(row *clusterpb.Extent) bool { return !cluster.IsRecoveryExtent(row.Id) })
		f.deleteKeys([]string{erasedKey})
		_, err = callAdmin(f, 0, adminapi.StartErasure, adminapi.Empty{})
		requireNoError(t, err)
		f.waitForErasure()
		for _, row := range written {
			requireNoError(t, f.checkFilesDeleted(row.Id))
		}
		if paths, err := clustersearch.FindText(f.Cluster, erasedKey); err != nil || len(paths) > 0 {
			t.Errorf("the erased key remains in %v, with error %v", paths, err)
		}

		_, err = store.CompleteUpload(t.Context(), address, uploadID, object.Completion{Size: -1, Parts: []object.Part{part}})
		requireNoError(t, err)
		for _, key := range []string{"empty", "copy", address.Key} {
			if actual := f.requireSuccess(http.MethodGet, key, "").body; actual != "" {
				t.Errorf("key %s has the bytes %q, expected none", key, actual)
			}
		}
		f.requireIntactObjects(0, kept)
		if audit, err := callAdmin(f, 0, adminapi.Audit, adminapi.Empty{}); err != nil || audit.DanglingCount > 0 {
			t.Errorf("the audit gave %+v and error %v, expected no dangling entry", audit, err)
		}
	})
}
