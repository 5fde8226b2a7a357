package encryption

import (
	"bytes"
	"crypto/rand"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/encryption"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
	"github.com/tristore/tristore/test/filesearch/clustersearch"
)

func generateRandomContent(size int) []byte {
	content := make([]byte, size)
	_, _ = rand.Read(content)
	return content
}

func toContent(data []byte) object.Content {
	return object.Content{Body: fixture.Body{Reader: bytes.NewReader(data)}, Size: int64(len(data))}
}

func createUpload(f *fixture.Fixture, key string, headers ...object.Header) (uploadID string) {
	uploadID, err := f.Node(0).Store.CreateUpload(f.T.Context(), f.ToAddress(key), object.Upload{Metadata: object.Metadata{Headers: headers}})
	fixture.RequireNoError(f.T, err)
	return uploadID
}

func putPart(f *fixture.Fixture, key, uploadID string, number int, data []byte) object.Part {
	part, err := f.Node(0).Store.PutPart(f.T.Context(), f.ToAddress(key), uploadID, number, toContent(data))
	fixture.RequireNoError(f.T, err)
	return part
}

func completeUpload(f *fixture.Fixture, key, uploadID string, parts ...object.Part) {
	_, err := f.Node(0).Store.CompleteUpload(f.T.Context(), f.ToAddress(key), uploadID, object.Completion{Parts: parts, Size: -1})
	fixture.RequireNoError(f.T, err)
}

// requireRanges reads the whole object, and short and long ranges around each of boundaries.
func requireRanges(f *fixture.Fixture, key string, expected []byte, boundaries ...int) *object.Object {
	f.T.Helper()
	store := f.Node(1).Store
	current, err := store.Get(f.T.Context(), f.ToAddress(key))
	fixture.RequireNoError(f.T, err)
	ranges := [][2]int{{0, len(expected)}}
	for _, boundary := range append(boundaries, 0, encryption.ChunkSize, len(expected)) {
		for _, distances := range [][2]int{{0, 1}, {1, 0}, {1, 1}, {40_000, 300_000}} {
			ranges = append(ranges, [2]int{min(max(boundary-distances[0], 0), len(expected)), min(boundary+distances[1], len(expected))})
		}
	}
	for _, bounds := range ranges {
		var actual bytes.Buffer
		err := store.WriteRange(f.T.Context(), &actual, current, int64(bounds[0]), int64(bounds[1]-bounds[0]))
		if err != nil || !bytes.Equal(actual.Bytes(), expected[bounds[0]:bounds[1]]) {
			f.T.Fatalf("the range %v of key %q gave %d other bytes and error %v", bounds, key, actual.Len(), err)
		}
	}
	return current
}

func readRow(f *fixture.Fixture, key string) *indexpb.Object {
	row, err := f.Node(0).Index.Get(f.T.Context(), index.Key{BucketID: f.BucketID, Name: key})
	fixture.RequireNoError(f.T, err)
	return row
}

func TestNoDriveHoldsContentMetadataOrSecretsInClearText(t *testing.T) {
	t.Parallel()
	for name, isEncrypted := range map[string]bool{"default": true, "without a master key": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := fixture.New(t, testcluster.Options{Seed: 1, OmitsMasterKey: !isEncrypted})
				texts := map[string]string{"root secret": f.RootKey.SecretKey, "created secret": addOwnerKey(f).Secret}
				for _, name := range []string{"content", "metadata", "replaced metadata", "part", "upload metadata"} {
					texts[name] = rand.Text()
				}
				content := strings.Repeat(texts["content"], 1000)
				f.RequireSuccess(http.MethodPut, "photo", content, "X-Amz-Meta-Place", texts["metadata"])
				f.RequireSuccess(http.MethodPut, "copy", "", "X-Amz-Copy-Source", testcluster.Bucket+"/photo")
				f.RequireSuccess(http.MethodPut, "photo", "", "X-Amz-Copy-Source", testcluster.Bucket+"/photo",
					"X-Amz-Metadata-Directive", "REPLACE", "X-Amz-Meta-Place", texts["replaced metadata"])
				uploadID := createUpload(f, "video", object.Header{Name: "x-amz-meta-place", Value: texts["upload metadata"]})
				partContent := strings.Repeat(texts["part"], 1000)
				completeUpload(f, "video", uploadID, putPart(f, "video", uploadID, 1, []byte(partContent)))
				time.Sleep(fixture.MaxLostWrites)
				for key, expected := range map[string][2]string{
					"photo": {content, texts["replaced metadata"]}, "copy": {content, texts["metadata"]}, "video": {partContent, texts["upload metadata"]},
				} {
					if actual := f.RequireSuccess(http.MethodGet, key, ""); actual.Body != expected[0] || actual.Header.Get("X-Amz-Meta-Place") != expected[1] {
						t.Errorf("key %q has %d bytes and the headers %v, expected its content and %s", key, len(actual.Body), actual.Header, expected[1])
					}
				}
				for name, text := range texts {
					paths, err := clustersearch.FindText(f.Cluster, text)
					fixture.RequireNoError(t, err)
					if isEncrypted != (len(paths) == 0) {
						t.Errorf("the %s is in the files %v", name, paths)
					}
				}
			})
		})
	}
}

func TestEncryptedObjectsOfEverySizeReadBackInRanges(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1})
		const recordSize = 64 * encryption.ChunkSize
		for _, size := range []int{0, 1, encryption.ChunkSize, encryption.ChunkSize + 1, recordSize, 1 << 20, 1<<20 + 1, 2 * recordSize} {
			for _, declaredSize := range []int{size, -1} {
				data := generateRandomContent(size)
				content := toContent(data)
				content.Size = int64(declaredSize)
				_, err := f.Node(0).Store.Put(t.Context(), f.ToAddress("photo"), content, object.Metadata{}, object.Conditions{})
				fixture.RequireNoError(t, err)
				if !requireRanges(f, "photo", data, recordSize).IsEncrypted {
					t.Errorf("an object of %d bytes is not encrypted", size)
				}
			}
		}
		row := readRow(f, "photo")
		encryptedSize := row.SizeVT()
		row.Envelope = nil
		if addedBytes := encryptedSize - row.SizeVT(); addedBytes > 80 {
			t.Errorf("encryption adds %d bytes to a row, expected at most 80", addedBytes)
		}
	})
}

// delayedEnd is the end of a body, which arrives after the gateway has written the bytes before it.
type delayedEnd struct{}

func (delayedEnd) Read([]byte) (int, error) {
	time.Sleep(5 * time.Second)
	return 0, io.EOF
}

func TestBodyOfUnknownSizeMayEndAfterItsRecordWasClosed(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1})
		// The uploads exceed the memory for slow clients, so the gateway closes some records early.
		data := generateRandomContent(900_000)
		errs := make(chan error)
		const uploadCount = 60
		for number := range uploadCount {
			go func() {
				content := object.Content{Body: fixture.Body{Reader: io.MultiReader(bytes.NewReader(data), delayedEnd{})}, Size: -1}
				_, err := f.Node(0).Store.Put(t.Context(), f.ToAddress(string(rune('A'+number))), content, object.Metadata{}, object.Conditions{})
				errs <- err
			}()
			time.Sleep(50 * time.Millisecond)
		}
		for range uploadCount {
			fixture.RequireNoError(t, <-errs)
		}
		for number := range uploadCount {
			requireRanges(f, string(rune('A'+number)), data)
		}
	})
}

func TestUpgradedClusterEncryptsOnceItHasAMasterKey(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, OmitsMasterKey: true})
		oldKeys := f.PutObjects(0, "old", 2)
		data := generateRandomContent(3*object.MinPartSize + 100)
		uploadID := createUpload(f, "video")
		middlePart := putPart(f, "video", uploadID, 2, data[object.MinPartSize+1:][:object.MinPartSize])
		if !slices.Contains(f.ListFindingIDs(), "ENCRYPTION_INACTIVE") || f.Node(0).Store.CanEncrypt() {
			t.Errorf("the findings are %v, expected ENCRYPTION_INACTIVE", f.ListFindingIDs())
		}
		f.RotateMasterKey()
		time.Sleep(keyReportDelay)
		if findingIDs := f.ListFindingIDs(); len(findingIDs) > 0 {
			t.Errorf("the findings are %v, expected none", findingIDs)
		}
		if key := f.Node(0).Control.Map().AccessKeys[f.RootKey.AccessKey]; key.Secret != "" {
			t.Error("the root key's secret is still in clear text")
		}
		firstPart := putPart(f, "video", uploadID, 1, data[:object.MinPartSize+1])
		completeUpload(f, "video", uploadID, firstPart, middlePart, putPart(f, "video", uploadID, 3, data[2*object.MinPartSize+1:]))
		if requireRanges(f, "video", data, object.MinPartSize+1, 2*object.MinPartSize+1).IsEncrypted || !firstPart.IsEncrypted || middlePart.IsEncrypted {
			t.Error("expected only the parts from after the activation to be reported as encrypted")
		}
		f.RequireSuccess(http.MethodPut, "copy", "", "X-Amz-Copy-Source", testcluster.Bucket+"/"+oldKeys[0])
		if content := fixture.GenerateContent(oldKeys[0]); requireRanges(f, oldKeys[0], content).IsEncrypted || !requireRanges(f, "copy", content).IsEncrypted {
			t.Error("expected only the copy of the old object to be encrypted")
		}
		f.RequireSuccess(http.MethodPut, oldKeys[1], "", "X-Amz-Copy-Source", testcluster.Bucket+"/"+oldKeys[1], "X-Amz-Server-Side-Encryption", "AES256")
		if !requireRanges(f, oldKeys[1], fixture.GenerateContent(oldKeys[1])).IsEncrypted {
			t.Error("a copy onto itself that asks for encryption has not encrypted the old object")
		}
	})
}

func TestRestartedGatewayEncryptsBeforeItHasAMap(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1})
		f.Shutdown(11)
		f.Start(11)
		if key := f.PutObjects(11, "photo", 1)[0]; !requireRanges(f, key, fixture.GenerateContent(key)).IsEncrypted {
			t.Error("the object is in clear text")
		}
	})
}

func TestGatewayWithAWrongMasterKeyRefusesRequests(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1})
		keys := f.PutObjects(1, "photo", 1)
		for _, wrongKey := range []*encryption.MasterKey{nil, encryption.GenerateMasterKey(nil)} {
			f.Shutdown(0)
			f.WriteMasterKey(wrongKey, 0)
			f.Start(0)
			time.Sleep(keyReportDelay)
			for _, method := range []string{http.MethodGet, http.MethodPut} {
				if actual := f.SendRequest(0, method, keys[0], ""); actual.Status != http.StatusServiceUnavailable || !strings.Contains(actual.Body, "master-key.json") {
					t.Errorf("%s gave %d %s, expected 503 with the name of the file", method, actual.Status, actual.Body)
				}
			}
			_, putErr := f.Node(0).Store.Put(t.Context(), f.ToAddress(keys[0]), toContent([]byte("other")), object.Metadata{}, object.Conditions{})
			if result := f.ReadObjects(0, keys); putErr == nil || !strings.Contains(result.FirstError, f.GetMasterKey().ID().String()) {
				t.Errorf("a write gave error %v and a read %+v, expected errors that name master key %v", putErr, result, f.GetMasterKey().ID())
			}
		}
		f.WriteMasterKey(f.GetMasterKey())
		time.Sleep(keyReportDelay)
		f.RequireSuccess(http.MethodGet, keys[0], "")
		f.RequireKeys(0, keys, nil)
	})
}

func TestRowWithAWrongOrMissingEnvelopeGivesNoBytes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		keys := f.PutObjects(0, "photo", 2)
		for _, envelope := range [][]byte{readRow(f, keys[1]).Envelope, nil} {
			row := readRow(f, keys[0])
			row.Envelope = envelope
			key := index.Key{BucketID: f.BucketID, Name: keys[0]}
			_, err := f.Node(0).Index.ReplaceMetadata(t.Context(), key, f.Node(0).Control.Map().Header.Epoch, row.VersionId, row, index.Conditions{})
			fixture.RequireNoError(t, err)
			if actual := f.SendRequest(1, http.MethodGet, keys[0], ""); actual.Status != http.StatusInternalServerError {
				t.Errorf("with an envelope of %d bytes, GET gave status %d, expected 500", len(envelope), actual.Status)
			}
		}
	})
}
