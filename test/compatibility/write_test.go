package compatibility

import (
	"testing"
	"time"

	"github.com/tristore/tristore/internal/checksum"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/testcluster"
)

// writeDataDirectory fills a new cluster, kills it, and returns its files.
func writeDataDirectory(t *testing.T) []entry {
	cluster := testcluster.New(t, newClusterOptions())
	writeVersionedBucket(t, cluster)
	writeObject(t, cluster, storedObject{"2027/01/01/overwritten", []int{900}})
	writeObject(t, cluster, storedObject{"2027/01/01/deleted", []int{900}})
	requireNoError(t, cluster.Node(0).Store.Delete(t.Context(), toAddress(cluster, "2027/01/01/deleted"), object.Conditions{}))
	for _, stored := range sealedObjects {
		writeObject(t, cluster, stored)
	}
	requireNoError(t, cluster.Node(0).Index.Split(t.Context(), []index.Key{{BucketID: cluster.BucketID, Name: splitKey}}))
	uploadParts(t, cluster, incompleteUpload)

	// The restart seals the extents, and moves the rows from Pebble's log to its tables.
	cluster.Shutdown(cluster.ListNodes()...)
	cluster.Start(cluster.ListNodes()...)
	cluster.WaitUntilReady()

	cluster.Kill(cluster.ListSite(2)...)
	time.Sleep(15 * time.Second)
	writeObject(t, cluster, twoSiteObject)
	time.Sleep(10 * time.Second) // The recovery point then includes every write.
	cluster.Kill(cluster.ListNodes()...)
	time.Sleep(time.Minute)
	return exportDisks(t, cluster)
}

func writeObject(t *testing.T, cluster *testcluster.Cluster, stored storedObject) {
	store, address := cluster.Node(0).Store, toAddress(cluster, stored.key)
	var err error
	if len(stored.partSizes) == 1 {
		_, err = store.Put(t.Context(), address, newContent(stored.generateContent()), metadata, object.Conditions{})
	} else {
		uploadID, parts := uploadParts(t, cluster, stored)
		_, err = store.CompleteUpload(t.Context(), address, uploadID, object.Completion{Parts: parts, Size: -1})
	}
	requireNoError(t, err)
}

func uploadParts(t *testing.T, cluster *testcluster.Cluster, stored storedObject) (uploadID string, parts []object.Part) {
	store, address := cluster.Node(0).Store, toAddress(cluster, stored.key)
	upload := object.Upload{Metadata: metadata, Checksum: checksum.Value{Algorithm: checksum.CRC32C, Type: checksum.FullObject}}
	uploadID, err := store.CreateUpload(t.Context(), address, upload)
	requireNoError(t, err)
	for partIndex, data := range stored.generateParts() {
		part, err := store.PutPart(t.Context(), address, uploadID, partIndex+1, newContent(data))
		requireNoError(t, err)
		parts = append(parts, part)
	}
	return uploadID, parts
}
