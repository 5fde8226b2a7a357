package administration

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

func TestNewClusterIsErasedAndListsAReplacedIndexDrive(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, Settings: map[string]string{"collection_interval": "20s"}})
		getErasure := func() adminapi.Erasure {
			erasure, err := fixture.CallAdmin(f, 0, adminapi.GetErasure, adminapi.Empty{})
			fixture.RequireNoError(t, err)
			return erasure
		}
		time.Sleep(2 * time.Second)
		f.Shutdown(4) // Before its first round of collection.
		f.Start(4)
		time.Sleep(70 * time.Second) // Every location has been examined by then.
		if erasure := getErasure(); len(erasure.Remaining)+len(erasure.Removed) > 0 {
			t.Errorf("a new cluster has the erasure %+v, expected no location", erasure)
		}
		f.Shutdown(5)
		disks := f.Disks(5)
		disks.Index = f.NewEmptyDisks(5).Index
		f.ReplaceDisks(5, disks)
		f.Start(5)
		time.Sleep(10 * time.Second)
		if removed := getErasure().Removed; len(removed) != 1 || !strings.HasSuffix(removed[0].Name, f.Config.Nodes[5].Name) {
			t.Errorf("the locations to wipe are %+v, expected the former index drive of %s", removed, f.Config.Nodes[5].Name)
		}
	})
}
