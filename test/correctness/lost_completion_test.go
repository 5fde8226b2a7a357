package correctness

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/recovery"
	"github.com/tristore/tristore/internal/testcluster"
)

func TestRecoveryListsALostCompletion(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		store, address := f.Node(0).Store, f.toAddress("video")
		uploadID, err := store.CreateUpload(t.Context(), address, object.Upload{})
		requireNoError(t, err)
		part, err := store.PutPart(t.Context(), address, uploadID, 1, object.Content{Body: body{strings.NewReader("part")}, Size: 4})
		requireNoError(t, err)
		_, err = store.CreateUpload(t.Context(), f.toAddress("without parts"), object.Upload{})
		requireNoError(t, err)
		time.Sleep(maxLostWrites)
		f.waitForLogWrite()
		_, err = store.CompleteUpload(t.Context(), address, uploadID, object.Completion{Size: -1, Parts: []object.Part{part}})
		requireNoError(t, err)
		f.loseAndRecoverMetadata(f.ListNodes()...)
		_, _, _, err = f.Node(0).Store.GetUpload(t.Context(), address, uploadID, 0, 1)
		requireNoError(t, err)
		client := f.NewRecoveryClient()
		defer client.Close()
		_, err = client.Recover(t.Context()) // It gives the client its map.
		requireNoError(t, err)
		uploads, err := client.ListIncompleteUploads(t.Context())
		requireNoError(t, err)
		if len(uploads) != 1 || uploads[0].Key != address.Key || uploads[0].UploadID != uploadID || uploads[0].Bytes != 4 {
			t.Errorf("listed %+v, expected only upload %s of key %s with 4 bytes", uploads, uploadID, address.Key)
		}
	})
}

func TestRecoveryListsALostEmptyObject(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		time.Sleep(maxLostWrites)
		f.waitForLogWrite()
		address := f.toAddress("empty")
		_, err := f.Node(0).Store.Put(t.Context(), address, object.Content{Body: body{strings.NewReader("")}}, object.Metadata{}, object.Conditions{})
		requireNoError(t, err)
		report := f.loseAndRecoverMetadata(f.ListNodes()...)
		f.requireKeys(0, nil, []string{address.Key})
		client := f.NewRecoveryClient()
		defer client.Close()
		_, err = client.Recover(t.Context()) // It gives the client its map.
		requireNoError(t, err)
		unindexed, _, err := client.ListUnindexed(t.Context(), report.IndexPoint)
		requireNoError(t, err)
		if !slices.ContainsFunc(unindexed, func(listed *recovery.UnindexedObject) bool {
			return listed.Key == address.Key && listed.Bytes == 0 && len(listed.Records) == 0
		}) {
			t.Error("the object is lost and not listed")
		}
	})
}
