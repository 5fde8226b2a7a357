package faults

import (
	"bytes"
	"errors"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/history"
	"github.com/tristore/tristore/internal/history/payload"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/test/filesearch"
	"github.com/tristore/tristore/test/filesearch/clustersearch"
	"github.com/tristore/tristore/test/filesearch/forensics"
	"github.com/tristore/tristore/test/harness"
)

const (
	photoCount, photoSize = 600, 160_000
	erasedKeyPrefix       = "ERASED-NAME/"
	rewrittenBytesMetric  = "tristore_gc_rewritten_bytes_total"
	nameTableBytesMetric  = "tristore_gc_name_table_bytes_total"
	// maxRepackDelay separates a PUT from its repacking, with newErasureSettings.
	maxRepackDelay = 25 * time.Second
)

func isErasedPhoto(number int) bool { return number%100 == 51 }

func (c *testCluster) sumCounter(name string) float64 {
	totals, err := harness.SumMetrics(c.t.Context(), c.Describe().Nodes)
	c.requireSuccess(err)
	return totals[name]
}

func newErasureSettings() map[string]string {
	return map[string]string{
		"extent_max_age": "10s", "epoch_interval": "2s", "collection_interval": "2s", "quarantine_period": "1s", "writer_lease": "6s", "repack_age": "2s",
	}
}

// putPhotos writes the photos with numbers from start to end, adds them to versions, and returns the keys of those to erase.
func (c *testCluster) putPhotos(versions map[string]history.Version, start, end int) (erasedKeys []string) {
	client := c.newS3Client()
	for number := start; number < end; number++ {
		key := fmt.Sprint("kept/", number)
		if isErasedPhoto(number) {
			key = fmt.Sprint(erasedKeyPrefix, number)
			erasedKeys = append(erasedKeys, key)
		}
		result := client.Put(key, uint64(number), photoSize)
		c.requireSuccess(result.Err)
		versions[key] = result.Version
	}
	return erasedKeys
}

func (c *testCluster) requirePhotos(versions map[string]history.Version) {
	client := c.newS3Client()
	for key, expected := range versions {
		if result := client.Get(key); result.Err != nil || result.Version != expected {
			c.t.Errorf("key %q has the version %+v and error %v, expected %+v", key, result.Version, result.Err, expected)
		}
	}
}

func (c *testCluster) runErasure() {
	callAdmin(c, adminapi.StartErasure, adminapi.Empty{})
	c.waitUntil(convergenceTimeout, func() error {
		if remaining := callAdmin(c, adminapi.GetErasure, adminapi.Empty{}).Remaining; len(remaining) > 0 {
			return fmt.Errorf("the erasure is incomplete in %v", remaining)
		}
		return nil
	})
}

func (c *testCluster) readAllDrives() *forensics.Drives {
	var drives forensics.Drives
	c.waitUntil(recoveryTimeout, func() (err error) { // A table cannot be decoded while it is being written.
		drives = forensics.Drives{}
		for _, m := range c.members {
			for _, directory := range append([]string{m.IndexDirectory}, m.Drives...) {
				if err := filesearch.VisitFiles(vfs.Default, directory, drives.AddFile); err != nil {
					return err
				}
			}
		}
		return nil
	})
	return &drives
}

// One in 100 repacked photos is erased. Then the metadata is recovered, and the extents are compacted.
func TestErasureByKeyLeavesNothingToTheMasterKey(t *testing.T) {
	skipUnlessFullSize(t)
	c := startCluster(t, newErasureSettings())
	client, versions := c.newS3Client(), map[string]history.Version{}
	erasedKeys := c.putPhotos(versions, 0, photoCount)
	// The counter includes merges, so only its end shows that every photo is repacked.
	c.waitUntil(convergenceTimeout, func() error {
		previousBytes := c.sumCounter(rewrittenBytesMetric)
		time.Sleep(maxRepackDelay)
		if rewrittenBytes := c.sumCounter(rewrittenBytesMetric); rewrittenBytes > previousBytes || rewrittenBytes == 0 {
			return fmt.Errorf("%.0f bytes are repacked, after %.0f bytes %v earlier", rewrittenBytes, previousBytes, maxRepackDelay)
		}
		return nil
	})
	erasedTexts, err := clustersearch.FetchWrappedKeys(t.Context(), c.Config, c.target.Bucket, erasedKeyPrefix)
	c.requireSuccess(err)
	erasedTexts = append(erasedTexts, erasedKeys...)
	for _, key := range erasedKeys {
		c.requireSuccess(client.Delete(key).Err)
		delete(versions, key)
	}
	c.requireRecoverable(erasedTexts, len(erasedTexts), len(erasedKeys))

	rewrittenBytes, tableBytes, startTime := c.sumCounter(rewrittenBytesMetric), c.sumCounter(nameTableBytesMetric), time.Now()
	c.runErasure()
	rewrittenBytes, tableBytes = c.sumCounter(rewrittenBytesMetric)-rewrittenBytes, c.sumCounter(nameTableBytesMetric)-tableBytes
	c.logEvent("the erasure took %v, rewrote %.0f of %d bytes, and wrote %.0f bytes of name tables", time.Since(startTime), rewrittenBytes, photoCount*photoSize, tableBytes)
	if tableBytes == 0 || 50*(rewrittenBytes+tableBytes) > photoCount*photoSize {
		t.Error("expected new name tables, and writes of at most 2% of the stored bytes")
	}
	c.requireRecoverable(erasedTexts, 0, 0)

	c.stopNodes(syscall.SIGKILL, c.members...)
	for _, m := range c.members {
		c.emptyDirectory(m.IndexDirectory)
	}
	c.startNodes(c.members...)
	c.runAdminCommand("recover", "--confirm")
	c.runAdminCommand("recover", "--release")
	c.waitUntilReady(c.members...)
	c.requireRecoverable(erasedTexts, 0, 0)
	for number := 0; number < photoCount; number += 2 {
		key := fmt.Sprint("kept/", number)
		c.waitUntil(recoveryTimeout, func() error { return client.Delete(key).Err })
		delete(versions, key)
	}
	c.waitUntil(convergenceTimeout, func() error {
		if capacity := callAdmin(c, adminapi.GetStatus, adminapi.Empty{}).Capacity; 2*capacity.GarbageBytes > capacity.LiveBytes || capacity.QuarantinedBytes > 0 || c.sumCounter(rewrittenBytesMetric) == 0 {
			return fmt.Errorf("the capacity is %+v, expected that the sparse extents are deleted", capacity)
		}
		return nil
	})
	c.requirePhotos(versions)
}

// Without a master key, the previous release writes photos in clear text, which are then repacked beside encrypted ones.
func TestUpgradedClusterErasesClearTextAndEncryptedPhotos(t *testing.T) {
	c, linkPath := startPreviousRelease(t, newErasureSettings(), false)
	versions := map[string]history.Version{}
	erasedKeys := c.putPhotos(versions, 0, 200)
	c.replaceExecutable(linkPath, executable)
	c.waitUntil(recoveryTimeout, func() error { return c.checkClusterVersion(release.SupportedVersions().Newest) })
	c.runAdminCommand("master-key", "create")
	c.waitForMasterKey()
	time.Sleep(2 * time.Second) // Every gateway has the key.
	erasedKeys = append(erasedKeys, c.putPhotos(versions, 200, 400)...)
	c.waitUntil(convergenceTimeout, func() error {
		if c.sumCounter(nameTableBytesMetric) == 0 {
			return errors.New("no name table is written")
		}
		return nil
	})
	client := c.newS3Client()
	for _, key := range erasedKeys {
		c.requireSuccess(client.Delete(key).Err)
		delete(versions, key)
	}
	masterKey, err := c.Config.LoadMasterKey()
	c.requireSuccess(err)
	requireFound := func(isExpected bool) {
		drives := c.readAllDrives()
		plaintext := drives.Decrypt(masterKey)
		for number := range 400 {
			content := payload.Generate(uint64(number), 64)
			if !isErasedPhoto(number) {
				continue
			}
			hasName, hasContent := drives.Contains(fmt.Sprint(erasedKeyPrefix, number)), bytes.Contains(plaintext, content) || drives.Contains(string(content))
			if hasName != isExpected || hasContent != isExpected {
				t.Errorf("the drives yield the name of photo %d: %t, and its content: %t, expected %t", number, hasName, hasContent, isExpected)
			}
		}
	}
	requireFound(true)
	c.runErasure()
	requireFound(false)
	c.requirePhotos(versions)
}

// requireRecoverable requires that the drives yield that many of texts, and that many contents of erased photos.
func (c *testCluster) requireRecoverable(texts []string, expectedTextCount, expectedContentCount int) {
	c.t.Helper()
	drives := c.readAllDrives()
	textCount := 0
	for _, text := range texts {
		if drives.Contains(text) {
			textCount++
		}
	}
	masterKey, err := c.Config.LoadMasterKey()
	c.requireSuccess(err)
	plaintext := drives.Decrypt(masterKey)
	erasedCount, keptCount := 0, 0
	for number := range photoCount {
		if isDecrypted := bytes.Contains(plaintext, payload.Generate(uint64(number), 64)); isDecrypted && isErasedPhoto(number) {
			erasedCount++
		} else if isDecrypted {
			keptCount++
		}
	}
	c.logEvent("the drives yield %d of %d names and wrapped keys, %d erased photos and %d others", textCount, len(texts), erasedCount, keptCount)
	if textCount != expectedTextCount || erasedCount != expectedContentCount || keptCount != photoCount-photoCount/100 {
		c.t.Fatalf("expected %d names and wrapped keys, and %d erased photos beside all others", expectedTextCount, expectedContentCount)
	}
	for _, text := range []string{string(payload.Generate(0, 64)), c.target.SecretKey} {
		if drives.Contains(text) {
			c.t.Fatalf("the drives have %d bytes of content or of a secret in clear text", len(text))
		}
	}
}
