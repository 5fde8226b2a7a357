package s3_test

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/devcluster"
	"github.com/tristore/tristore/internal/encryption"
	"github.com/tristore/tristore/internal/s3/sigv4"
	"github.com/tristore/tristore/test/harness"
	"github.com/tristore/tristore/test/harness/poll"
)

// convergenceTimeout only ends a test that would otherwise wait forever.
const convergenceTimeout = 3 * time.Minute

// getCollectionSettings makes the collector reclaim any garbage within seconds.
func getCollectionSettings() map[string]string {
	return map[string]string{
		"extent_max_age": "1s", "epoch_interval": "500ms", "collection_interval": "500ms",
		"quarantine_period": "500ms", "compaction_garbage_percent": "1",
	}
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	poll.WaitUntil(t, convergenceTimeout, 500*time.Millisecond, description, condition)
}

// recordMarker recognizes a record by its entry in a record table, because its bytes are encrypted.
type recordMarker struct {
	// key may be empty if no other record of the cluster has storedLength.
	key          string
	storedLength int64
}

// generateMarkedRecord returns the content of one record. No other test may use size.
func generateMarkedRecord(size int) (string, recordMarker) {
	return strings.Repeat("m", size), recordMarker{storedLength: encryption.ComputeStoredSize(int64(size))}
}

// isIn follows docs/formats/stripe.md. The upper bytes of every bucket ID of these tests are zero.
func (m recordMarker) isIn(shard []byte) bool {
	const lengthOffset, keyOffset = 20, 30
	length := binary.LittleEndian.AppendUint32(nil, uint32(m.storedLength))
	for len(shard) > keyOffset {
		position := bytes.Index(shard[lengthOffset:], length)
		if position < 0 {
			break
		}
		entry := shard[position:]
		if len(entry) >= keyOffset && binary.LittleEndian.Uint64(entry) < 1<<16 && bytes.HasPrefix(entry[keyOffset:], []byte(m.key)) {
			return true
		}
		shard = entry[1:]
	}
	return false
}

// generateMarkedText returns text that repeats a unique marker.
func generateMarkedText(size int) (text, marker string) {
	marker = rand.Text()
	return strings.Repeat(marker, size/len(marker)+1)[:size], marker
}

func (c client) visitDriveFiles(visit func(path string) error) {
	c.t.Helper()
	for _, node := range c.cluster.Nodes {
		for _, drive := range node.Drives {
			err := filepath.WalkDir(drive, func(path string, entry fs.DirEntry, err error) error {
				if err == nil && entry.Type().IsRegular() {
					err = visit(path)
				}
				if errors.Is(err, fs.ErrNotExist) {
					return nil // The collector deleted the file during the scan.
				}
				return err
			})
			if err != nil {
				c.t.Fatal(err)
			}
		}
	}
}

// containsMarker returns false for a file that was deleted.
func containsMarker(path string, marker recordMarker) bool {
	content, _ := os.ReadFile(path)
	return marker.isIn(content)
}

// findShardFiles returns the files of all drives that contain marker.
func (c client) findShardFiles(marker recordMarker) (paths []string) {
	c.visitDriveFiles(func(path string) error {
		if containsMarker(path, marker) {
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}

// waitUntilStored returns the files that contain marker.
func (c client) waitUntilStored(marker recordMarker) (paths []string) {
	c.t.Helper()
	waitUntil(c.t, "a drive has the marker", func() bool {
		paths = c.findShardFiles(marker)
		return len(paths) > 0
	})
	return paths
}

func parseExtentName(shardPath string) string {
	name, _, _ := strings.Cut(filepath.Base(shardPath), ".")
	return name
}

// waitUntilReclaimed also waits for the other files of the extents of storedPaths, which have the record's bytes but not its marker.
func (c client) waitUntilReclaimed(marker recordMarker, storedPaths []string) {
	c.t.Helper()
	waitUntil(c.t, "no drive has a file of the record's extents", func() bool {
		fileCount := 0
		c.visitDriveFiles(func(path string) error {
			if slices.ContainsFunc(storedPaths, func(stored string) bool { return parseExtentName(stored) == parseExtentName(path) }) {
				fileCount++
			}
			return nil
		})
		return fileCount == 0
	})
	var paths []string
	waitUntil(c.t, "no drive has the marker", func() bool {
		// A full scan is slow, so it runs only when the files of the previous one no longer have the marker.
		if slices.ContainsFunc(paths, func(path string) bool { return containsMarker(path, marker) }) {
			return false
		}
		paths = c.findShardFiles(marker)
		return len(paths) == 0
	})
}

func TestCase18InterruptedOverwriteIsInvisibleAndReclaimed(t *testing.T) {
	t.Parallel()
	c := newBucket(t)
	key := rand.Text()
	c.put(key, "previous")
	partial, marker := generateText(18, 2_500_000), recordMarker{key, 1 << 20}
	request := c.sign(c.newRequest("PUT", key, "", nil), sigv4.UnsignedPayload)
	conn := c.dial(request)
	conn.writeHead(request, int64(len(partial))+1)
	conn.writeText(partial)
	storedPaths := c.waitUntilStored(marker)
	c.expectContent(key, "previous")
	_ = conn.CloseWrite()
	conn.readResponse().expectError(400, "IncompleteBody")
	c.expectContent(key, "previous")
	c.waitUntilReclaimed(marker, storedPaths)
	c.expectContent(key, "previous")
}

// destroyExtent overwrites all shard files of the extent that holds marker.
func (c client) destroyExtent(marker recordMarker) {
	paths := c.findShardFiles(marker)
	if len(paths) == 0 {
		c.t.Fatal("no drive has the marker")
	}
	extentName := parseExtentName(paths[0])
	c.visitDriveFiles(func(path string) error {
		if !strings.HasPrefix(filepath.Base(path), extentName) {
			return nil
		}
		return os.WriteFile(path, make([]byte, 4096), 0o600)
	})
}

func TestCase19StorageFailureNeverLooksComplete(t *testing.T) {
	t.Parallel()
	separateCluster, err := harness.Start(devcluster.Layout{}, false)
	if err != nil {
		t.Fatal(err)
	}
	defer separateCluster.Close()
	c, intact := newBucketInCluster(t, separateCluster), generateText(19, minPartSize)
	lost, marker := generateMarkedRecord(500_019)
	u := c.createUpload("key")
	// The parts pass through different gateways, and so are in different extents.
	u.complete(u.putPart(1, intact) + u.putPart(2, lost)).expectStatus(200)
	c.destroyExtent(marker)
	targets := []string{"", "partNumber=2"}
	responses := runConcurrently(2, func(index int) response { return c.send("GET", "key", targets[index], nil) })
	if whole := responses[0]; whole.status != 200 || !errors.Is(whole.err, io.ErrUnexpectedEOF) || !strings.HasPrefix(intact, string(whole.body)) {
		t.Errorf("whole object: status %d, %d bytes, error %v, expected a correct prefix and an aborted connection", whole.status, len(whole.body), whole.err)
	}
	if part := responses[1]; part.status < 500 || part.err != nil || part.header.Get("ETag") != "" {
		t.Errorf("lost part: status %d, headers %v, error %v, expected a 5xx response", part.status, part.header, part.err)
	}
}

func TestCase20RepeatedCompletionReturnsSameObject(t *testing.T) {
	t.Parallel()
	c, content := newBucket(t).pinToOneGateway(), generateText(20, minPartSize)
	u := c.createUpload("key")
	unlisted, marker := generateMarkedRecord(1_000_020)
	parts := u.putPart(1, content) + u.putPart(2, "last")
	u.putPart(3, unlisted)
	storedPaths := c.waitUntilStored(marker)
	u.gatewayStep = 1
	responses := runConcurrently(6, func(int) response { return u.complete(parts) })
	etag := c.get("key").expectStatus(200).header.Get("ETag")
	for _, response := range append(responses, u.complete(parts)) {
		expectEqual(t, []string{response.decodeETag()}, etag)
	}
	c.waitUntilReclaimed(marker, storedPaths)
	c.expectContent("key", content+"last")
}

func TestCase28CopiesSurviveCollection(t *testing.T) {
	t.Parallel()
	c, content := newBucket(t).pinToOneGateway(), generateText(28, 300_000)
	garbage, marker := generateMarkedRecord(1_000_028)
	etag := c.put("self", content, "x-amz-meta-mtime", "1")
	c.put("source", content)
	c.put("garbage", garbage)
	storedPaths := c.waitUntilStored(marker)
	copyObject := func(source, target string, headers ...string) response {
		return c.send("PUT", target, "", nil, append(headers, "x-amz-copy-source", c.bucket+"/"+source)...)
	}
	copyObject("self", "self").expectError(400, "InvalidRequest")
	copyObject("self", "self", "x-amz-metadata-directive", "REPLACE", "x-amz-meta-mtime", "2").expectStatus(200)
	copyObject("source", "copy").expectStatus(200)
	c.send("POST", "", "delete", []byte(formatDeleteRequest("source", "garbage"))).expectStatus(200)
	c.waitUntilReclaimed(marker, storedPaths)
	c.get("self").expectBody(content).expectHeader("ETag", etag).expectHeader("x-amz-meta-mtime", "2")
	c.get("copy").expectBody(content).expectHeader("ETag", etag)
}
