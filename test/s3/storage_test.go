package s3_test

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/encryption"
	"github.com/tristore/tristore/internal/s3/sigv4"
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
	for deadline := time.Now().Add(convergenceTimeout); !condition(); time.Sleep(500 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout after %s waiting until %s", convergenceTimeout, description)
		}
	}
}

// recordMarker recognizes a record by its entry in a record table, because its bytes are encrypted.
type recordMarker struct {
	key          string
	storedLength int64
}

// generateMarkedRecord returns the content of one record. No other test may use both key and size.
func generateMarkedRecord(key string, size int) (string, recordMarker) {
	return strings.Repeat("m", size), recordMarker{key, encryption.ComputeStoredSize(int64(size))}
}

// isIn follows docs/formats/stripe.md: an entry ends with the record's length, its checksum seed, the key's length and the key.
func (m recordMarker) isIn(shard []byte) bool {
	const lengthAndSeedBytes = 8
	pieces := bytes.Split(shard, append(binary.LittleEndian.AppendUint16(nil, uint16(len(m.key))), m.key...))
	return slices.ContainsFunc(pieces[:len(pieces)-1], func(before []byte) bool {
		return len(before) >= lengthAndSeedBytes && int64(binary.LittleEndian.Uint32(before[len(before)-lengthAndSeedBytes:])) == m.storedLength
	})
}

func (c client) listDriveFiles() []driveFile {
	c.t.Helper()
	files, err := c.cluster.listDriveFiles()
	if err != nil {
		c.t.Fatal(err)
	}
	return files
}

// containsMarker returns false for a file that was deleted.
func (f driveFile) containsMarker(marker recordMarker) bool {
	content, _ := f.read()
	return marker.isIn(content)
}

// findShardFiles returns the files of all drives that contain marker.
func (c client) findShardFiles(marker recordMarker) []driveFile {
	return slices.DeleteFunc(c.listDriveFiles(), func(file driveFile) bool { return !file.containsMarker(marker) })
}

func (f driveFile) sharesExtent(other driveFile) bool {
	parseExtentName := func(path string) string { return strings.Split(filepath.Base(path), ".")[0] }
	return parseExtentName(f.path) == parseExtentName(other.path)
}

// waitUntilStored returns the files that contain marker.
func (c client) waitUntilStored(marker recordMarker) (files []driveFile) {
	c.t.Helper()
	waitUntil(c.t, "a drive has the marker", func() bool {
		files = c.findShardFiles(marker)
		return len(files) > 0
	})
	return files
}

// waitUntilReclaimed also waits for the other files of the extents of storedFiles, which have the record's bytes but not its marker.
func (c client) waitUntilReclaimed(marker recordMarker, storedFiles []driveFile) {
	c.t.Helper()
	waitUntil(c.t, "no drive has a shard of the record's extents", func() bool {
		return !slices.ContainsFunc(c.listDriveFiles(), func(file driveFile) bool { return slices.ContainsFunc(storedFiles, file.sharesExtent) })
	})
	var files []driveFile
	waitUntil(c.t, "no drive has the marker", func() bool {
		// A full scan is slow, so it runs only when the files of the previous one no longer have the marker.
		if slices.ContainsFunc(files, func(file driveFile) bool { return file.containsMarker(marker) }) {
			return false
		}
		files = c.findShardFiles(marker)
		return len(files) == 0
	})
}

func TestCase18InterruptedOverwriteIsInvisibleAndReclaimed(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		key := rand.Text()
		c.put(key, "previous")
		partial, marker := generateText(18, 2_500_000), recordMarker{key, 1 << 20}
		request := c.sign(c.newRequest("PUT", key, "", nil), sigv4.UnsignedPayload)
		conn := c.dial(request)
		conn.writeHead(request, int64(len(partial))+1)
		conn.writeText(partial)
		storedFiles := c.waitUntilStored(marker)
		c.expectContent(key, "previous")
		conn.closeWrite()
		conn.readResponse().expectError(400, "IncompleteBody")
		c.expectContent(key, "previous")
		c.waitUntilReclaimed(marker, storedFiles)
		c.expectContent(key, "previous")
	})
}

// destroyExtent overwrites all shard files of the extents that hold marker. A stripe that timed out was written to two.
func (c client) destroyExtent(marker recordMarker) {
	markedFiles := c.findShardFiles(marker)
	if len(markedFiles) == 0 {
		c.t.Fatal("no drive has the marker")
	}
	for _, file := range c.listDriveFiles() {
		if !slices.ContainsFunc(markedFiles, file.sharesExtent) {
			continue
		}
		if err := file.overwrite(make([]byte, 4096)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			c.t.Fatal(err)
		}
	}
}

func TestCase19StorageFailureNeverLooksComplete(t *testing.T) {
	runWithOwnCluster(t, func(t *testing.T, c client) {
		intact := generateText(19, minPartSize)
		lost, marker := generateMarkedRecord("key", 500_019)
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
	})
}

func TestCase20RepeatedCompletionReturnsSameObject(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		c = c.pinToOneGateway()
		content := generateText(20, minPartSize)
		u := c.createUpload("key")
		unlisted, marker := generateMarkedRecord("key", 1_000_020)
		parts := u.putPart(1, content) + u.putPart(2, "last")
		u.putPart(3, unlisted)
		storedFiles := c.waitUntilStored(marker)
		u.gatewayStep = 1
		responses := runConcurrently(6, func(int) response { return u.complete(parts) })
		etag := c.get("key").expectStatus(200).header.Get("ETag")
		for _, response := range append(responses, u.complete(parts)) {
			expectEqual(t, []string{response.decodeETag()}, etag)
		}
		c.waitUntilReclaimed(marker, storedFiles)
		c.expectContent("key", content+"last")
	})
}

func TestCase28CopiesSurviveCollection(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		c = c.pinToOneGateway()
		content := generateText(28, 300_000)
		garbage, marker := generateMarkedRecord("garbage", 1_000_028)
		etag := c.put("self", content, "x-amz-meta-mtime", "1")
		c.put("source", content)
		c.put("garbage", garbage)
		storedFiles := c.waitUntilStored(marker)
		copyObject := func(source, target string, headers ...string) response {
			return c.send("PUT", target, "", nil, append(headers, "x-amz-copy-source", c.bucket+"/"+source)...)
		}
		copyObject("self", "self").expectError(400, "InvalidRequest")
		copyObject("self", "self", "x-amz-metadata-directive", "REPLACE", "x-amz-meta-mtime", "2").expectStatus(200)
		copyObject("source", "copy").expectStatus(200)
		c.send("POST", "", "delete", []byte(formatDeleteRequest("source", "garbage"))).expectStatus(200)
		c.waitUntilReclaimed(marker, storedFiles)
		c.get("self").expectBody(content).expectHeader("ETag", etag).expectHeader("x-amz-meta-mtime", "2")
		c.get("copy").expectBody(content).expectHeader("ETag", etag)
	})
}
