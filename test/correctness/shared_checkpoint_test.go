package correctness

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/metadatarecovery/backup"
	"github.com/tristore/tristore/internal/metadatarecovery/backup/backuppb"
	"github.com/tristore/tristore/internal/testcluster"
)

func (f *fixture) hasSharedCheckpointMessage() bool {
	for _, row := range f.listExtents(func(row *clusterpb.Extent) bool { return cluster.GetExtentKind(row.Id) == cluster.CatalogExtent }) {
		manifests, err := backup.ReadManifests(f.t.Context(), f.Node(0).Drives, extent.LocateShards(f.Node(0).Control.Map(), row.Id))
		requireNoError(f.t, err)
		for _, manifest := range manifests {
			if slices.ContainsFunc(manifest.Chunks, func(chunk *backuppb.Chunk) bool { return chunk.Offset > 0 }) {
				return true
			}
		}
	}
	return false
}

func TestRecoveryFromCheckpointsThatShareAMessage(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1, DrivesPerNode: 1, SiteRTT: 20 * time.Millisecond})
		var prefixes, keys []string
		for rangeIndex := range 30 {
			prefix := fmt.Sprintf("%02d", rangeIndex)
			prefixes = append(prefixes, prefix)
			keys = append(keys, f.putObjects(0, prefix, 2)...)
		}
		f.splitAt(prefixes...)
		requireNoError(t, backup.RequestCheckpoints(t.Context(), f.Node(0).Control))
		time.Sleep(2 * maxLostWrites)
		if !f.hasSharedCheckpointMessage() {
			t.Fatal("no chunk has a positive offset")
		}
		f.WipeIndexDisks(f.ListNodes()...)
		f.Start(f.ListNodes()...)
		_, err := f.recoverMetadata()
		requireNoError(t, err)
		f.WaitUntilReady()
		f.requireKeys(0, keys, nil)
	})
}
