package faults

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/bench/s3client"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/history"
	"github.com/tristore/tristore/test/harness"
)

// convergenceTimeout bounds each stage of recovery after the last fault.
const convergenceTimeout = 3 * time.Minute

// newAdminClient returns a client that tries the nodes that are neither stopped nor paused.
func (c *testCluster) newAdminClient() *adminapi.Client {
	client := c.NewAdminClient()
	client.HTTP, client.URLs = &http.Client{Transport: client.HTTP.Transport, Timeout: requestTimeout}, nil
	for _, m := range c.selectMembers(func(m *member) bool { return !m.isSilent.Load() && m.Endpoint != "" }) {
		client.URLs = append(client.URLs, strings.Replace(m.AdminEndpoint, "http://", "https://", 1))
	}
	return client
}

// callAdmin calls the API behind `tristore admin`, retrying errors.
func callAdmin[Request, Response any](c *testCluster, endpoint adminapi.Endpoint[Request, Response], request Request) (response Response) {
	c.t.Helper()
	client := c.newAdminClient()
	c.waitUntil(recoveryTimeout, func() (err error) {
		response, err = endpoint.Call(context.Background(), client, request)
		return err
	})
	return response
}

func (c *testCluster) checkStatus() error {
	status := callAdmin(c, adminapi.GetStatus, adminapi.Empty{})
	if !status.Converged || status.Scrub.RequestPending || status.Index.VotersUp != 9 || status.Control.VotersUp != 9 {
		return fmt.Errorf("not converged: findings %+v, redundancy %+v, repair %+v, scrub %+v, %d index and %d control voters",
			status.Findings, status.Redundancy, status.Repair, status.Scrub, status.Index.VotersUp, status.Control.VotersUp)
	}
	return nil
}

func (c *testCluster) listShardFiles() (paths []string) {
	for _, m := range c.members {
		for _, directory := range m.Drives {
			paths = append(paths, listFiles(directory, "/shards/")...)
		}
	}
	return paths
}

// checkShardFiles reads the drives directly. Every object extent must have one file per slot, all of one size, with valid blocks only.
func (c *testCluster) checkShardFiles() error {
	type extentFiles struct {
		slots       erasure.SlotSet
		size, width int
	}
	extents := map[uint64]extentFiles{}
	hasLocalParity := false
	for _, path := range c.listShardFiles() {
		if filepath.Ext(path) == ".del" { // It is the tombstone of a deleted extent. verifyNoOrphans requires its removal.
			continue
		}
		var extentID uint64
		var slot int
		if _, err := fmt.Sscanf(filepath.Base(path), "%x.%d", &extentID, &slot); err != nil {
			return fmt.Errorf("unexpected file %s: %w", path, err)
		}
		if cluster.IsRecoveryExtent(extentID) { // Some are always open. The status and a recovery check them.
			continue
		}
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		if len(content)%blockSize != 0 || !drive.VerifyBlocks(content, extentID, slot, 0).AllValid() {
			return fmt.Errorf("%s has an invalid block among its %d bytes", path, len(content))
		}
		header, _ := format.ParseUnitHeader(content, extentID, 0)
		hasLocalParity = hasLocalParity || header.Geometry.HasLocalParity()
		width := *groupWidth
		if *repackWidth > 0 && header.Geometry.Width() == *repackWidth {
			width = *repackWidth
		}
		files := extents[extentID]
		if files.slots.Contains(slot) || (!files.slots.IsEmpty() && files.size != len(content)) {
			return fmt.Errorf("%s of %d bytes duplicates a slot, or differs in size from slots %v of %d bytes", path, len(content), files.slots, files.size)
		}
		extents[extentID] = extentFiles{files.slots.With(slot), len(content), width}
	}
	if len(extents) > 0 && !hasLocalParity {
		return fmt.Errorf("none of %d extents has local parity", len(extents))
	}
	for extentID, files := range extents {
		if files.slots.Count() != files.width {
			return fmt.Errorf("extent %016x of %d bytes per slot has files for slots %v only", extentID, files.size, files.slots)
		}
	}
	return nil
}

// verifyRecovery ends the load, and checks its history before and after convergence and a quarantine period.
func (c *testCluster) verifyRecovery(running *load) {
	c.t.Helper()
	running.stop()
	c.verifyHistory()
	c.verifyConvergence()
	time.Sleep(collectionDuration)
	c.verifyHistory()
	c.verifyNoOrphans()
}

// verifyConvergence requires full redundancy and no dangling index entry, with no operator action but a request to scrub now.
func (c *testCluster) verifyConvergence() {
	c.t.Helper()
	c.waitUntil(convergenceTimeout, c.checkStatus)
	callAdmin(c, adminapi.StartScrub, adminapi.Empty{})
	c.waitUntil(convergenceTimeout, func() error {
		if err := c.checkStatus(); err != nil {
			return err
		}
		return c.checkShardFiles()
	})
	audit := callAdmin(c, adminapi.Audit, adminapi.Empty{})
	if audit.DanglingCount > 0 || audit.KeyCount == 0 {
		c.requireSuccess(fmt.Errorf("audit %+v, expected keys and no dangling entry", audit))
	}
	rangeCounts := map[uint32]int{}
	for _, described := range callAdmin(c, adminapi.ListRanges, adminapi.Empty{}).Ranges {
		rangeCounts[described.Cell]++
	}
	c.logEvent("converged: %d keys, ranges by cell %v, %d valid shard files", audit.KeyCount, rangeCounts, len(c.listShardFiles()))
}

// verifyNoOrphans deletes every key, and requires that all shard files of that time disappear.
func (c *testCluster) verifyNoOrphans() {
	c.t.Helper()
	callAdmin(c, adminapi.ChangeSettings, adminapi.Settings{Values: map[string]string{"range_write_limit": "0", "checkpoint_period": "10s"}})
	client := c.newS3Client()
	c.waitUntil(convergenceTimeout, func() error { return deleteAllObjects(client) })
	c.waitUntil(convergenceTimeout, c.modelWorkload.DeleteKeys)
	recoveryExtents := harness.RecoveryExtentBound{}
	c.waitUntil(convergenceTimeout, func() error { return recoveryExtents.CheckFiles(c.listShardFiles()) })
	c.logEvent("all objects deleted, no object extent remains, and recovery extents expire")
}

func deleteAllObjects(client *s3client.Client) error {
	var deletions errgroup.Group
	deletions.SetLimit(500)
	var cursor s3client.Cursor
	for page := (&history.Page{Truncated: true}); page.Truncated; {
		var response s3client.Response
		if response, page = client.List(&cursor, 1000); response.Err != nil {
			return errors.Join(response.Err, deletions.Wait())
		}
		for _, entry := range page.Entries {
			deletions.Go(func() error { return client.Delete(entry.Key).Err })
		}
	}
	return deletions.Wait()
}
