package correctness

import (
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/testcluster"
)

// killWithoutChangeBuffers kills nodeIndexes, whose stores then lack the unarchived changes, as after an overflow.
func (f *fixture) killWithoutChangeBuffers(storeName string, nodeIndexes ...int) {
	notes := replication.Span{Start: []byte("\x01n"), End: []byte("\x01o")} // See docs/formats/replication.md.
	for _, nodeIndex := range f.listReplicaHolders(storeName) {
		requireNoError(f.t, f.findHost(nodeIndex, storeName).InjectRowLoss(notes))
	}
	f.Kill(nodeIndexes...)
}

// The first mutation of each key falls into the gap that the loss of all change buffers leaves in the log, and the second does not.
func TestGapInTheLogOfTheIndexLeavesVersionsAndUploadsConsistent(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1})
		f.requireSuccess(http.MethodPut, "?versioning", enableVersioning)
		f.putVersions("hidden", "a")
		reverted := f.putVersions("reverted", "a b")
		time.Sleep(maxLostWrites)
		f.waitForLogWrite()
		f.deleteURLs("hidden", reverted[1])
		uploadID, err := f.Node(0).Store.CreateUpload(t.Context(), f.toAddress("video"), object.Upload{})
		requireNoError(t, err)
		f.putObjects(0, "later", 3) // A restart applies and logs the last entries again.
		f.killWithoutChangeBuffers(node.IndexStoreDirectory, f.ListNodes()...)
		f.Start(f.ListNodes()...)
		f.failReads(cluster.CheckpointExtent)
		f.WaitUntilReady()
		f.deleteURLs("hidden", reverted[0])
		f.requireSuccess(http.MethodPut, "video?partNumber=1&uploadId="+uploadID, "part")
		time.Sleep(maxLostWrites)
		f.Crash(f.ListNodes()...)
		f.failReads()
		if report := f.loseAndRecoverMetadata(f.ListNodes()...); len(report.Index.Gaps) == 0 {
			t.Fatalf("recovered %+v of the index, expected a gap", report.Index)
		}
		f.requireKeys(0, nil, []string{"hidden"})
		f.requireContents("hidden", "a -")
		f.requireSuccess(http.MethodGet, "?uploads", "")
		// The log lacks one of the two deletions, so a version may remain.
		isReadable := f.readObjects(0, []string{"reverted"}).NoSuchKeyCount == 0
		if listing := f.requireSuccess(http.MethodGet, "?list-type=2", "").body; strings.Contains(listing, "reverted") != isReadable {
			t.Errorf("GET finds the key: %t, but the listing is %s", isReadable, listing)
		}
	})
}
