package drive

import (
	"io/fs"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/drive/drivepb"
)

// slowOpenFS takes an hour to fail each Open.
type slowOpenFS struct{ drivefs.FS }

func (slowOpenFS) Open(string, drivefs.Mode) (drivefs.File, error) {
	time.Sleep(time.Hour)
	return nil, fs.ErrNotExist
}

func TestHungDriveDoesNotDelayTheInventoryOfAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const driveID = 7
		healthy := drivefs.NewMemory("/drive", 1)
		encoded, err := superblock{identity: identity{clusterID: 1, driveID: driveID}, fences: &drivepb.Fences{Sequence: 1}}.encode()
		if err == nil {
			err = writeSuperblockCopy(healthy, 0, encoded)
		}
		if err != nil {
			t.Fatal(err)
		}
		access := &recoveryAccess{directories: []drivefs.FS{slowOpenFS{healthy}, healthy}}
		start := time.Now()
		inventory, err := access.listInventory(t.Context(), &drivepb.InventoryRequest{DriveId: driveID})
		if elapsed := time.Since(start); err != nil || len(inventory.Drives) != 1 || elapsed > time.Second {
			t.Errorf("the inventory is {%v} with error %v after %v, expected drive %d at once", inventory, err, elapsed, driveID)
		}
		time.Sleep(24 * time.Hour) // The probe of the hung drive ends.
	})
}
