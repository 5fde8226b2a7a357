//go:build processes

package s3_test

import (
	"context"
	"crypto/rand"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/devcluster"
	"github.com/tristore/tristore/test/filesearch"
	"github.com/tristore/tristore/test/filesearch/clustersearch"
)

// findTextOnDrives searches every data drive and index directory, and decompresses the index's tables.
func (c client) findTextOnDrives(text string) (paths []string) {
	for _, node := range c.cluster.Nodes {
		for _, directory := range append(slices.Clone(node.Drives), node.IndexDirectory) {
			waitUntil(c.t, "no table of "+directory+" is being written", func() bool {
				found, err := filesearch.FindText(vfs.Default, directory, text)
				paths = append(paths, found...)
				return err == nil
			})
		}
	}
	return paths
}

func (c client) eraseDeletedObjects() {
	ctx, cancel := context.WithTimeout(c.t.Context(), convergenceTimeout)
	defer cancel()
	output, err := exec.CommandContext(ctx, c.cluster.executable, "admin", "--config", c.cluster.ConfigPath, "erase", "start", "--wait").CombinedOutput()
	if err != nil {
		c.t.Fatalf("tristore admin erase start: %v\n%s", err, output)
	}
}

func TestEraseCommandRemovesNamesAndWrappedKeysFromAllDrives(t *testing.T) {
	t.Parallel()
	settings := getCollectionSettings()
	delete(settings, "compaction_garbage_percent")
	c := newBucket(t, startProcesses(t, devcluster.Layout{NodesPerSite: 3, DrivesPerNode: 2, Settings: settings})).pinToOneGateway()
	erasedContent, erasedMarker := generateText(22, 500), rand.Text()
	keptKey := rand.Text()
	keptContent := generateText(21, 300_000)
	c.put(keptKey, keptContent)
	c.put("deleted/"+erasedMarker, erasedContent, "x-amz-meta-owner", erasedMarker)
	c.put("deleted/overwritten", erasedContent, "content-type", erasedMarker)
	file, err := config.Load(c.cluster.ConfigPath)
	if err != nil {
		t.Fatal(err)
	}
	wrappedKeys, err := clustersearch.FetchWrappedKeys(t.Context(), file, c.bucket, "deleted/")
	if err != nil {
		t.Fatal(err)
	}

	// The first erasure moves the live rows into tables, so that the second must compact them.
	c.eraseDeletedObjects()
	paths := c.findTextOnDrives(erasedMarker)
	for _, part := range []string{".sst", string(filepath.Separator) + "shards"} {
		if !slices.ContainsFunc(paths, func(path string) bool { return strings.Contains(path, part) }) {
			t.Fatalf("the live objects are in %v, expected a path with %q", paths, part)
		}
	}

	for _, wrappedKey := range wrappedKeys {
		if len(c.findTextOnDrives(wrappedKey)) == 0 {
			t.Fatalf("no file has the wrapped key %x of a live object", wrappedKey)
		}
	}

	c.send("DELETE", "deleted/"+erasedMarker, "", nil).expectStatus(204)
	c.put("deleted/overwritten", "replacement")
	c.eraseDeletedObjects()
	for _, text := range append(wrappedKeys, erasedMarker) {
		if paths := c.findTextOnDrives(text); len(paths) > 0 {
			t.Errorf("the text %q of the deleted and overwritten objects remains in %v", text, paths)
		}
	}
	c.expectContent(keptKey, keptContent)
	c.expectContent("deleted/overwritten", "replacement")
}
