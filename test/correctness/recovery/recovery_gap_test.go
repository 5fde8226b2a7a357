package recovery

import (
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// The first mutation of each key falls into the gap that the loss of all change buffers leaves in the log, and the second does not.
func TestGapInTheLogOfTheIndexLeavesVersionsAndUploadsConsistent(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1})
		f.RequireSuccess(http.MethodPut, "?versioning", fixture.EnableVersioning)
		f.PutVersions("hidden", "a")
		reverted := f.PutVersions("reverted", "a b")
		time.Sleep(fixture.MaxLostWrites)
		f.WaitForLogWrite()
		f.DeleteURLs("hidden", reverted[1])
		uploadID, err := f.Node(0).Store.CreateUpload(t.Context(), f.ToAddress("video"), object.Upload{})
		fixture.RequireNoError(t, err)
		f.PutObjects(0, "later", 3) // A restart applies and logs the last entries again.
		f.KillWithoutChangeBuffers(node.IndexStoreDirectory, f.ListNodes()...)
		f.Start(f.ListNodes()...)
		f.FailReads(cluster.CheckpointExtent)
		f.WaitUntilReady()
		f.DeleteURLs("hidden", reverted[0])
		f.RequireSuccess(http.MethodPut, "video?partNumber=1&uploadId="+uploadID, "part")
		time.Sleep(fixture.MaxLostWrites)
		f.Crash(f.ListNodes()...)
		f.FailReads()
		if report := f.LoseAndRecoverMetadata(f.ListNodes()...); len(report.Index.Gaps) == 0 {
			t.Fatalf("recovered %+v of the index, expected a gap", report.Index)
		}
		f.RequireKeys(0, nil, []string{"hidden"})
		f.RequireContents("hidden", "a -")
		f.RequireSuccess(http.MethodGet, "?uploads", "")
		// The log lacks one of the two deletions, so a version may remain.
		isReadable := f.ReadObjects(0, []string{"reverted"}).NoSuchKeyCount == 0
		if listing := f.RequireSuccess(http.MethodGet, "?list-type=2", "").Body; strings.Contains(listing, "reverted") != isReadable {
			t.Errorf("GET finds the key: %t, but the listing is %s", isReadable, listing)
		}
	})
}
