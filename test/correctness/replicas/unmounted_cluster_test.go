package replicas

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

func TestClusterWithEveryDriveUnmountedDeniesNoObject(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1})
		keys := f.PutObjects(0, "photo", 1)
		f.Crash(f.ListNodes()...)
		for _, nodeIndex := range f.ListNodes() {
			f.ReplaceDisks(nodeIndex, f.NewEmptyDisks(nodeIndex))
		}
		f.Start(f.ListNodes()...)
		time.Sleep(20 * time.Second)
		if status := f.SendRequest(0, http.MethodGet, keys[0], "").Status; status != http.StatusServiceUnavailable {
			t.Errorf("GET gave status %d, expected 503", status)
		}
	})
}

func TestClusterFormsOnMountedDrivesOrWithPermitInIndexDirectory(t *testing.T) {
	for name, prepare := range map[string]func(*testing.T, testcluster.Disks, string){
		"mounted drives": func(_ *testing.T, disks testcluster.Disks, _ string) {
			for _, drive := range disks.Drives {
				drive.SetMountPoint(true)
			}
		},
		"permit": func(t *testing.T, disks testcluster.Disks, indexDirectory string) {
			fixture.RequireNoError(t, disks.Index.MkdirAll(indexDirectory, 0o700))
			file, err := disks.Index.Create(indexDirectory+"/"+config.CreationPermitName, vfs.WriteCategoryUnspecified)
			fixture.RequireNoError(t, err)
			fixture.RequireNoError(t, file.Close())
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := fixture.New(t, testcluster.Options{Seed: 1})
				f.Crash(f.ListNodes()...)
				for _, nodeIndex := range f.ListNodes() {
					disks := f.NewEmptyDisks(nodeIndex)
					prepare(t, disks, f.Config.Nodes[nodeIndex].IndexDirectory)
					f.ReplaceDisks(nodeIndex, disks)
				}
				f.Start(f.ListNodes()...)
				f.WaitUntilReady()
			})
		})
	}
}
