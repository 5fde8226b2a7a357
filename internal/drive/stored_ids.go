package drive

import (
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive/drivefs"
)

// ReadStoredIDs reports the drives in directories without opening them, which would need a cluster map.
// A removed node gets no map, and reports these so that its activation can restore them.
func ReadStoredIDs(directories []drivefs.FS) (reports []*clusterpb.DriveReport) {
	for _, filesystem := range directories {
		if loaded, _, err := loadSuperblock(filesystem); err == nil {
			reports = append(reports, &clusterpb.DriveReport{Id: loaded.driveID, Path: filesystem.Path(), Failure: "the drive is not open"})
		}
	}
	return reports
}
