package compatibility

import (
	"bytes"
	"crypto/md5"
	"crypto/sha256"
	_ "embed"
	"encoding/hex"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"testing"

	"github.com/tristore/tristore/internal/checksum"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/encryption"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/testcluster"
)

// This file defines the contents of the committed archives, so its values never change.

const splitKey = "2027/01/02/"

// storedObject is an object of every archive. It is a multipart object if it has several parts.
type storedObject struct {
	key       string
	partSizes []int
}

var (
	sealedObjects = []storedObject{
		{"2027/01/01/empty", []int{0}},
		{"2027/01/01/one-byte", []int{1}},
		{"2027/01/01/overwritten", []int{700}},
		{"2027/01/01/größe 日本.jpg", []int{3000}},
		{"2027/01/02/multipart", []int{object.MinPartSize, 1500}},
		{"2027/01/02/three-chunks", []int{160_000}},
	}
	// twoSiteObject is written during the outage of a site, and its extent is left unsealed.
	twoSiteObject = storedObject{"2027/01/02/two-site", []int{70_000}}
	// incompleteUpload has its parts, and was not completed.
	incompleteUpload = storedObject{"2027/01/02/incomplete", []int{2500}}

	metadata = object.Metadata{ContentType: "image/jpeg", Headers: []object.Header{{Name: "x-amz-meta-camera", Value: "X100"}}}
)

// exampleMasterKey encrypts the archives. A cluster that starts on an archive from before release 0.5.0 activates it.
//
//go:embed testdata/example-master-key.json
var exampleMasterKey []byte

func newClusterOptions() testcluster.Options {
	masterKey, err := encryption.DecodeMasterKey(exampleMasterKey)
	if err != nil {
		panic(err)
	}
	return testcluster.Options{
		Seed: 1, NodesPerSite: 4, DrivesPerNode: 1, LogLevel: slog.LevelError, MasterKey: masterKey,
		// The control store holds access keys, so the archives have a placeholder instead of a secret.
		RootKey: config.RootKey{AccessKey: "EXAMPLE", SecretKey: "example"},
		// The two-site object is not re-encoded before the test has read it.
		Settings: map[string]string{"collection_interval": "100h"},
	}
}

// generateParts returns zeros with a hash of the key and position every 16 KiB. Both the data and
// its parity compress well, and misplaced bytes are still detected.
func (o storedObject) generateParts() (parts [][]byte) {
	for partIndex, size := range o.partSizes {
		part := make([]byte, size)
		for offset := 0; offset < size; offset += 16 << 10 {
			digest := sha256.Sum256(fmt.Appendf(nil, "%s %d %d", o.key, partIndex, offset))
			copy(part[offset:], digest[:8])
		}
		parts = append(parts, part)
	}
	return parts
}

func (o storedObject) generateContent() []byte { return slices.Concat(o.generateParts()...) }

func computeETag(parts [][]byte, isMultipart bool) string {
	var digests []byte
	for _, part := range parts {
		digest := md5.Sum(part)
		digests = append(digests, digest[:]...)
	}
	if !isMultipart {
		return hex.EncodeToString(digests)
	}
	return fmt.Sprintf("%x-%d", md5.Sum(digests), len(parts))
}

func computeChecksum(data []byte) checksum.Value {
	hash := checksum.CRC32C.New()
	hash.Write(data)
	return checksum.Value{Algorithm: checksum.CRC32C, Type: checksum.FullObject, Digest: hash.Sum(nil)}
}

type body struct {
	io.Reader
	checksum checksum.Value
}

func (b body) Finish() (checksum.Value, error) { return b.checksum, nil }

func newContent(data []byte) object.Content {
	return object.Content{Body: body{bytes.NewReader(data), computeChecksum(data)}, Size: int64(len(data))}
}

func toAddress(cluster *testcluster.Cluster, key string) object.Address {
	return object.Address{BucketID: cluster.BucketID, Key: key}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
