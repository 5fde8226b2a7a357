package encryption

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
	"github.com/tristore/tristore/test/filesearch/clustersearch"
	"github.com/tristore/tristore/test/filesearch/forensics"
)

const (
	erasedKeyPrefix = "ERASED-NAME/"
	erasedPhotoKey  = erasedKeyPrefix + "photo"
	erasedMarker    = "ERASED-CONTENT"
	keptMarker      = "KEPT-CONTENT"
	photoSize       = 160_000
)

var runsAllErasureTests = flag.Bool("erasure.full", false, "also run the longer tests of erasure by key")

func skipUnlessAllErasureTests(t *testing.T) {
	if !*runsAllErasureTests {
		t.Skip("needs -erasure.full")
	}
}

// keyErasureFixture has photos that share one repacked extent.
type keyErasureFixture struct {
	*fixture.Fixture
	// contents has the objects that must be readable, by path.
	contents map[string][]byte
	outputID uint64
	// erasedTexts are erasedKeyPrefix, and the wrapped keys of the objects that have it.
	erasedTexts []string
}

func makeKeyErasureOptions() testcluster.Options {
	return testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2, Settings: map[string]string{
		"extent_max_age": "4s", "epoch_interval": "2s", "collection_interval": "2s", "quarantine_period": "1s",
	}}
}

func runKeyErasureTest(t *testing.T, options testcluster.Options, test func(t *testing.T, f *keyErasureFixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		test(t, &keyErasureFixture{Fixture: fixture.New(t, options), contents: map[string][]byte{}})
	})
}

// generateMarkedContent starts with the marker of key.
func generateMarkedContent(key string, size int) []byte {
	content := generateRandomContent(size)
	if strings.HasPrefix(key, erasedKeyPrefix) {
		copy(content, erasedMarker+key)
	} else {
		copy(content, keptMarker+key)
	}
	return content
}

func (f *keyErasureFixture) putPhoto(key string, size int) {
	f.contents[key] = generateMarkedContent(key, size)
	f.RequireSuccess(http.MethodPut, key, string(f.contents[key]))
}

// putPhotos writes erasedPhotoKey and keptCount other objects.
func (f *keyErasureFixture) putPhotos(keptCount, size int) {
	f.putPhoto(erasedPhotoKey, size)
	for number := range keptCount {
		f.putPhoto(fmt.Sprint("kept/", number), size)
	}
}

// putVideo writes a multipart object, whose records the repacker merges.
func (f *keyErasureFixture) putVideo(key string) {
	f.contents[key] = generateMarkedContent(key, object.MinPartSize+photoSize)
	uploadID := createUpload(f.Fixture, key)
	completeUpload(f.Fixture, key, uploadID, putPart(f.Fixture, key, uploadID, 1, f.contents[key][:object.MinPartSize]), putPart(f.Fixture, key, uploadID, 2, f.contents[key][object.MinPartSize:]))
}

func (f *keyErasureFixture) changeSetting(name, value string) {
	f.T.Helper()
	_, err := fixture.CallAdmin(f.Fixture, 0, adminapi.ChangeSettings, adminapi.Settings{Values: map[string]string{name: value}})
	fixture.RequireNoError(f.T, err)
}

// listReferencedExtents returns the extents to which any row refers.
func (f *keyErasureFixture) listReferencedExtents() []uint64 {
	extentIDs := map[uint64]bool{}
	for cursor, isFirst := []byte(nil), true; isFirst || cursor != nil; isFirst = false {
		keys, nextCursor, err := f.Node(0).Index.ScanReferences(f.T.Context(), cursor, 1000)
		fixture.RequireNoError(f.T, err)
		for _, key := range keys {
			for _, locator := range key.Locators {
				extentIDs[locator.ExtentId] = true
			}
		}
		cursor = nextCursor
	}
	return slices.Collect(maps.Keys(extentIDs))
}

// repackRecords rewrites every referenced extent, and returns those. It sets outputID to the extent of erasedPhotoKey.
func (f *keyErasureFixture) repackRecords() (inputIDs []uint64) {
	f.T.Helper()
	inputIDs = f.listReferencedExtents()
	for _, inputID := range inputIDs {
		f.WaitUntil(func() error {
			row, err := f.Node(0).Control.GetExtent(f.T.Context(), inputID)
			if err != nil || row.MeasuredMs == 0 {
				return errors.Join(fmt.Errorf("the input {%v} is not measured", row), err)
			}
			row.RepackReason = clusterpb.RepackReason_PACK // That of large records would gain nothing.
			_, err = f.Node(0).Control.UpdateExtent(f.T.Context(), row)
			return err
		})
	}
	f.changeSetting("repack_age", "1s")
	f.WaitUntil(func() error {
		if extentIDs := f.listReferencedExtents(); slices.ContainsFunc(extentIDs, func(id uint64) bool { return slices.Contains(inputIDs, id) }) {
			return fmt.Errorf("the records are in the extents %x, expected none of %x", extentIDs, inputIDs)
		}
		return nil
	})
	f.changeSetting("repack_age", "24h")
	f.outputID = f.GetExtentID(erasedPhotoKey)
	return inputIDs
}

// waitForNameTable waits until the output and its table are the only object extents with blocks, and returns the table.
func (f *keyErasureFixture) waitForNameTable() (table *clusterpb.Extent) {
	f.T.Helper()
	f.WaitUntil(func() error {
		time.Sleep(time.Second)
		others := f.ListExtents(func(row *clusterpb.Extent) bool {
			return row.Id != f.outputID && row.BlockCount > 0 && !cluster.IsRecoveryExtent(row.Id)
		})
		if len(others) != 1 || others[0].State != clusterpb.Extent_SEALED || others[0].MeasuredMs == 0 {
			return fmt.Errorf("the other extents are %v, expected one measured name table", others)
		}
		table = others[0]
		return nil
	})
	return table
}

// deleteErasedObjects deletes all versions of the keys with erasedKeyPrefix, and requires that the drives still yield them.
func (f *keyErasureFixture) deleteErasedObjects() {
	f.T.Helper()
	wrappedKeys, err := clustersearch.ListWrappedKeys(f.T.Context(), f.Node(0).Index, f.BucketID, erasedKeyPrefix)
	fixture.RequireNoError(f.T, err)
	f.erasedTexts = append(wrappedKeys, erasedKeyPrefix)
	query := index.ListQuery{BucketID: f.BucketID, Prefix: erasedKeyPrefix, Limit: 1000, ReadTimeout: 10 * time.Second}
	versions, _, err := f.Node(0).Index.ListVersions(f.T.Context(), index.VersionQuery{ListQuery: query})
	fixture.RequireNoError(f.T, err)
	for _, version := range versions {
		f.RequireSuccess(http.MethodDelete, version.Key+"?versionId="+version.Object.FormatVersionID(), "")
		delete(f.contents, version.Key)
	}
	if foundCount, isDecrypted := f.attemptRecovery(); foundCount < len(f.erasedTexts) || !isDecrypted {
		f.T.Fatalf("after the deletion, the drives yield %d of %d names and wrapped keys, and the content: %t", foundCount, len(f.erasedTexts), isDecrypted)
	}
}

// attemptRecovery returns how many of erasedTexts the drives have, and whether they yield the content of an erased object.
func (f *keyErasureFixture) attemptRecovery() (foundCount int, isDecrypted bool) {
	f.T.Helper()
	var drives forensics.Drives
	fixture.RequireNoError(f.T, clustersearch.VisitFiles(f.Cluster, drives.AddFile))
	for _, text := range f.erasedTexts {
		if drives.Contains(text) {
			foundCount++
		}
	}
	plaintext := drives.Decrypt(f.GetMasterKey())
	if !bytes.Contains(plaintext, []byte(keptMarker)) {
		f.T.Fatal("the drives yield no object that exists")
	}
	return foundCount, bytes.Contains(plaintext, []byte(erasedMarker)) || drives.Contains(erasedMarker)
}

func (f *keyErasureFixture) startErasure() {
	f.T.Helper()
	_, err := fixture.CallAdmin(f.Fixture, 0, adminapi.StartErasure, adminapi.Empty{})
	fixture.RequireNoError(f.T, err)
}

// requireErasure waits until the erasure is reported as complete, and then searches the drives.
func (f *keyErasureFixture) requireErasure() {
	f.T.Helper()
	f.WaitUntil(func() error {
		time.Sleep(time.Second)
		erasure, err := fixture.CallAdmin(f.Fixture, 0, adminapi.GetErasure, adminapi.Empty{})
		if len(erasure.Remaining) > 0 {
			return fmt.Errorf("the erasure is incomplete in %v", erasure.Remaining)
		}
		return err
	})
	f.requireUnrecoverable()
}

func (f *keyErasureFixture) requireUnrecoverable() {
	f.T.Helper()
	if foundCount, isDecrypted := f.attemptRecovery(); foundCount > 0 || isDecrypted {
		paths, err := clustersearch.FindText(f.Cluster, f.erasedTexts[0])
		f.T.Fatalf("after the erasure, the drives yield %d names and wrapped keys, and the content: %t; the first is in %q (error %v)", foundCount, isDecrypted, paths, err)
	}
}

// RequireContents reads through a gateway whose cache has none of the objects, if each call has another gatewayIndex.
func (f *keyErasureFixture) requireContents(gatewayIndex int) {
	f.T.Helper()
	for path, expected := range f.contents {
		if actual := f.SendRequest(gatewayIndex, http.MethodGet, path, ""); actual.Body != string(expected) {
			f.T.Fatalf("GET %s returned status %d with %d other bytes, expected %d bytes", path, actual.Status, len(actual.Body), len(expected))
		}
	}
}

// waitForOutput waits until the row of the output satisfies isExpected.
func (f *keyErasureFixture) waitForOutput(isExpected func(*clusterpb.Extent) bool) {
	f.T.Helper()
	f.WaitUntil(func() error {
		row, err := f.Node(0).Control.GetExtent(f.T.Context(), f.outputID)
		if err == nil && !isExpected(row) {
			return fmt.Errorf("the output has the row {%v}", row)
		}
		return err
	})
}

func hasReplacedNameTable(row *clusterpb.Extent) bool { return row.NameTableId != 0 }

// compactOutput deletes the kept objects other than keptKeys, and requires that the rest outlive the output.
func (f *keyErasureFixture) compactOutput(keptKeys ...string) {
	f.T.Helper()
	for key := range f.contents {
		if strings.HasPrefix(key, "kept/") && !slices.Contains(keptKeys, key) {
			f.RequireSuccess(http.MethodDelete, key, "")
			delete(f.contents, key)
		}
	}
	f.WaitUntil(func() error { time.Sleep(time.Second); return f.CheckFilesDeleted(f.outputID) })
	f.requireContents(2)
}

func (f *keyErasureFixture) releaseHold() {
	f.T.Helper()
	client := f.NewRecoveryClient()
	defer client.Close()
	_, err := client.ReleaseHold(f.T.Context())
	fixture.RequireNoError(f.T, err)
	f.WaitUntilReady()
}
