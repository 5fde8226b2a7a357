package s3_test

import (
	"bytes"
	"crypto/rand"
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
	"github.com/tristore/tristore/internal/s3/sigv4"
	"github.com/tristore/tristore/test/fixture"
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

// generateMarkedText returns text that repeats a unique marker, which data shards hold verbatim.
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
func containsMarker(path, marker string) bool {
	content, _ := os.ReadFile(path)
	return bytes.Contains(content, []byte(marker))
}

// findShardFiles returns the files of all drives that contain marker.
func (c client) findShardFiles(marker string) (paths []string) {
	c.visitDriveFiles(func(path string) error {
		if containsMarker(path, marker) {
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}

func (c client) waitUntilStored(marker string) {
	c.t.Helper()
	waitUntil(c.t, "a drive has the marker", func() bool { return len(c.findShardFiles(marker)) > 0 })
}

func (c client) waitUntilReclaimed(marker string) {
	c.t.Helper()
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
	c.put("key", "previous")
	partial, marker := generateMarkedText(2_500_000)
	request := c.sign(c.newRequest("PUT", "key", "", nil), sigv4.UnsignedPayload)
	conn := c.dial(request)
	conn.writeHead(request, int64(len(partial))+1)
	conn.writeText(partial)
	c.waitUntilStored(marker)
	c.expectContent("key", "previous")
	_ = conn.CloseWrite()
	conn.readResponse().expectError(400, "IncompleteBody")
	c.expectContent("key", "previous")
	c.waitUntilReclaimed(marker)
	c.expectContent("key", "previous")
}

// destroyExtent overwrites all shard files of the extents that hold marker. A stripe that timed out was written to two.
func (c client) destroyExtent(marker string) {
	paths := c.findShardFiles(marker)
	if len(paths) == 0 {
		c.t.Fatal("no drive has the marker")
	}
	parseExtentName := func(path string) string { return strings.Split(filepath.Base(path), ".")[0] }
	c.visitDriveFiles(func(path string) error {
		if !slices.ContainsFunc(paths, func(found string) bool { return parseExtentName(found) == parseExtentName(path) }) {
			return nil
		}
		return os.WriteFile(path, make([]byte, 4096), 0o600)
	})
}

func TestCase19StorageFailureNeverLooksComplete(t *testing.T) {
	t.Parallel()
	separateCluster, err := fixture.Start(devcluster.Layout{}, false)
	if err != nil {
		t.Fatal(err)
	}
	defer separateCluster.Close()
	c, intact := newBucketInCluster(t, separateCluster), generateText(19, minPartSize)
	lost, marker := generateMarkedText(500_000)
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
	unlisted, marker := generateMarkedText(1_000_000)
	parts := u.putPart(1, content) + u.putPart(2, "last")
	u.putPart(3, unlisted)
	c.waitUntilStored(marker)
	u.gatewayStep = 1
	responses := runConcurrently(6, func(int) response { return u.complete(parts) })
	etag := c.get("key").expectStatus(200).header.Get("ETag")
	for _, response := range append(responses, u.complete(parts)) {
		expectEqual(t, []string{response.decodeETag()}, etag)
	}
	c.waitUntilReclaimed(marker)
	c.expectContent("key", content+"last")
}

func TestCase28CopiesSurviveCollection(t *testing.T) {
	t.Parallel()
	c, content := newBucket(t).pinToOneGateway(), generateText(28, 300_000)
	garbage, marker := generateMarkedText(1_000_000)
	etag := c.put("self", content, "x-amz-meta-mtime", "1")
	c.put("source", content)
	c.put("garbage", garbage)
	c.waitUntilStored(marker)
	copyObject := func(source, target string, headers ...string) response {
		return c.send("PUT", target, "", nil, append(headers, "x-amz-copy-source", c.bucket+"/"+source)...)
	}
	copyObject("self", "self").expectError(400, "InvalidRequest")
	copyObject("self", "self", "x-amz-metadata-directive", "REPLACE", "x-amz-meta-mtime", "2").expectStatus(200)
	copyObject("source", "copy").expectStatus(200)
	c.send("POST", "", "delete", []byte(formatDeleteRequest("source", "garbage"))).expectStatus(200)
	c.waitUntilReclaimed(marker)
	c.get("self").expectBody(content).expectHeader("ETag", etag).expectHeader("x-amz-meta-mtime", "2")
	c.get("copy").expectBody(content).expectHeader("ETag", etag)
}
