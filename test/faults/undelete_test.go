package faults

import (
	"cmp"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/test/apimodel"
	"github.com/tristore/tristore/test/filesearch"
	"github.com/tristore/tristore/test/filesearch/clustersearch"
)

// Under load, deleted versions are restored while one site is down, and erased while another one is killed and restarted.
func TestUndeleteAndErasureThroughSiteOutages(t *testing.T) {
	skipUnlessFullSize(t)
	settings := newScheduleSettings()
	settings["quarantine_period"] = "5m"
	c := startCluster(t, settings)
	running := c.startLoad(newScheduleWorkload(), schedulePutRate)
	var versions *apimodel.DeletedVersions
	c.waitUntil(recoveryTimeout, func() (err error) {
		versions, err = c.modelWorkload.PutDeletedVersions()
		return err
	})
	since := time.Now().Add(time.Second)
	time.Sleep(recoveryLossWindow) // The first checkpoint must precede the deletions.
	c.waitUntil(recoveryTimeout, versions.Delete)
	time.Sleep(recoveryLossWindow)

	c.stopNodes(syscall.SIGKILL, c.selectSite(2)...)
	c.runAdminCommand("undelete", apimodel.DeletedBucket, "--prefix", apimodel.DeletedPrefix, "--time", since.Format(time.RFC3339Nano))
	c.waitUntil(recoveryTimeout, versions.CheckRestored)
	c.startNodes(c.selectSite(2)...)
	c.waitUntilReady(c.members...)
	var erasedTexts []string
	c.waitUntil(recoveryTimeout, func() (err error) {
		erasedTexts, err = clustersearch.FetchWrappedKeys(t.Context(), c.Config, apimodel.DeletedBucket, apimodel.DeletedPrefix)
		return err
	})
	erasedTexts = append(erasedTexts, apimodel.ErasedText)
	for _, text := range erasedTexts {
		if paths, _ := c.findTexts(text); len(paths) == 0 {
			t.Fatalf("no file has the text %q of the restored versions", text)
		}
	}

	c.waitUntil(recoveryTimeout, versions.Delete)
	callAdmin(c, adminapi.ChangeSettings, adminapi.Settings{Values: map[string]string{"quarantine_period": "1s"}})
	callAdmin(c, adminapi.StartErasure, adminapi.Empty{})
	time.Sleep(6 * time.Second) // The purges and the first rewrites start.
	c.stopNodes(syscall.SIGKILL, c.selectSite(1)...)
	c.startNodes(c.selectSite(1)...)
	c.waitUntilReady(c.members...)
	running.stop()
	c.waitUntil(convergenceTimeout, func() error {
		if remaining := callAdmin(c, adminapi.GetErasure, adminapi.Empty{}).Remaining; len(remaining) > 0 {
			return fmt.Errorf("the erasure is incomplete in %v", remaining)
		}
		paths, err := c.findTexts(erasedTexts...)
		if len(paths) > 0 {
			t.Fatalf("the erased versions remain in %v", paths)
		}
		return err // A table cannot be decoded while it is being written.
	})
	c.verifyHistory()
	c.verifyConvergence()
}

func (c *testCluster) findTexts(texts ...string) (paths []string, lastErr error) {
	for _, m := range c.members {
		for _, directory := range append(slices.Clone(m.Drives), m.IndexDirectory) {
			for _, text := range texts {
				found, err := filesearch.FindText(vfs.Default, directory, text)
				paths, lastErr = append(paths, found...), cmp.Or(err, lastErr)
			}
		}
	}
	return paths, lastErr
}
