package recovery

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/recovery"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

func TestRecoveryListsALostCompletion(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		store, address := f.Node(0).Store, f.ToAddress("video")
		uploadID, err := store.CreateUpload(t.Context(), address, object.Upload{})
		fixture.RequireNoError(t, err)
		part, err := store.PutPart(t.Context(), address, uploadID, 1, object.Content{Body: fixture.Body{Reader: strings.NewReader("part")}, Size: 4})
		fixture.RequireNoError(t, err)
		_, err = store.CreateUpload(t.Context(), f.ToAddress("without parts"), object.Upload{})
		fixture.RequireNoError(t, err)
		time.Sleep(fixture.MaxLostWrites)
		f.WaitForLogWrite()
		_, err = store.CompleteUpload(t.Context(), address, uploadID, object.Completion{Size: -1, Parts: []object.Part{part}})
		fixture.RequireNoError(t, err)
		f.LoseAndRecoverMetadata(f.ListNodes()...)
		_, _, _, err = f.Node(0).Store.GetUpload(t.Context(), address, uploadID, 0, 1)
		fixture.RequireNoError(t, err)
		client := f.NewRecoveryClient()
		defer client.Close()
		_, err = client.Recover(t.Context()) // It gives the client its map.
		fixture.RequireNoError(t, err)
		uploads, err := client.ListIncompleteUploads(t.Context())
		fixture.RequireNoError(t, err)
		if len(uploads) != 1 || uploads[0].Key != address.Key || uploads[0].UploadID != uploadID || uploads[0].Bytes != 4 {
			t.Errorf("listed %+v, expected only upload %s of key %s with 4 bytes", uploads, uploadID, address.Key)
		}
	})
}

// The first page of 1,000 uploads ends within the uploads of one key.
func TestRecoveryListsTheIncompleteUploadsOfEveryPage(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		keys := slices.Concat(slices.Repeat([]string{"a"}, 998), slices.Repeat([]string{"b"}, 4), []string{"c"})
		store, uploadIDs := f.Node(0).Store, make([]string, len(keys))
		var writes errgroup.Group
		writes.SetLimit(100)
		for position, key := range keys {
			writes.Go(func() (err error) {
				if uploadIDs[position], err = store.CreateUpload(t.Context(), f.ToAddress(key), object.Upload{}); err != nil || key == "a" {
					return err
				}
				_, err = store.PutPart(t.Context(), f.ToAddress(key), uploadIDs[position], 1, object.Content{Body: fixture.Body{Reader: strings.NewReader("part")}, Size: 4})
				return err
			})
		}
		fixture.RequireNoError(t, writes.Wait())
		client := f.NewRecoveryClient()
		defer client.Close()
		_, err := client.Recover(t.Context()) // It gives the client its map.
		fixture.RequireNoError(t, err)
		uploads, err := client.ListIncompleteUploads(t.Context())
		fixture.RequireNoError(t, err)
		var actual []string
		for _, upload := range uploads {
			actual = append(actual, upload.UploadID)
		}
		if expected := uploadIDs[slices.Index(keys, "b"):]; !slices.Equal(slices.Sorted(slices.Values(actual)), slices.Sorted(slices.Values(expected))) {
			t.Errorf("listed the uploads %v, expected those with a part: %v", actual, expected)
		}
	})
}

func TestRecoveryListsALostEmptyObject(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		time.Sleep(fixture.MaxLostWrites)
		f.WaitForLogWrite()
		address := f.ToAddress("empty")
		_, err := f.Node(0).Store.Put(t.Context(), address, object.Content{Body: fixture.Body{Reader: strings.NewReader("")}}, object.Metadata{}, object.Conditions{})
		fixture.RequireNoError(t, err)
		report := f.LoseAndRecoverMetadata(f.ListNodes()...)
		f.RequireKeys(0, nil, []string{address.Key})
		client := f.NewRecoveryClient()
		defer client.Close()
		_, err = client.Recover(t.Context()) // It gives the client its map.
		fixture.RequireNoError(t, err)
		unindexed, _, err := client.ListUnindexed(t.Context(), report.IndexPoint)
		fixture.RequireNoError(t, err)
		if !slices.ContainsFunc(unindexed, func(listed *recovery.UnindexedObject) bool {
			return listed.Key == address.Key && listed.Bytes == 0 && len(listed.Records) == 0
		}) {
			t.Error("the object is lost and not listed")
		}
	})
}

func TestAcceptedLossListsTheUploadsAfterTheCopies(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		startTime := time.Now()
		f.PutObjects(0, "kept", 1)
		time.Sleep(fixture.MaxLostWrites)
		copyTime, copies := time.Now(), f.CopyNodeDisks(f.ListNodes()...)
		for nodeIndex, disks := range copies {
			copies[nodeIndex] = testcluster.Disks{Index: disks.Index}
		}
		lost := f.PutObjects(0, "lost", 1)
		time.Sleep(fixture.MaxLostWrites)
		f.CrashAndRestore(copies)
		f.Start(f.ListNodes()...)
		time.Sleep(fixture.MaxLostWrites)
		point := f.AcceptDataLoss(f.ListNodes()...).IndexPoint
		if point.Before(startTime.Add(-time.Minute)) || point.After(copyTime) {
			t.Fatalf("the recovery point is %v, expected that of the checkpoint before the copies at %v", point, copyTime)
		}
		client := f.NewRecoveryClient()
		defer client.Close()
		_, err := client.Recover(t.Context()) // It gives the client its map.
		fixture.RequireNoError(t, err)
		if unindexed, skippedCount, err := client.ListUnindexed(t.Context(), point); err != nil || len(unindexed) != 1 || unindexed[0].Key != lost[0] {
			t.Errorf("the unindexed uploads are %v with %d skipped extents and the error %v, expected %v", unindexed, skippedCount, err, lost)
		}
	})
}
