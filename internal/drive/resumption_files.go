package drive

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"

	"github.com/tristore/tristore/internal/drive/drivefs"
)

// ResumptionFiles implements nodewitness.ResumptionStore with a witness file on each drive. A read and a write each
// need most of the node's drives. It uses the directories directly, because drives open only after control has a leader.
type ResumptionFiles struct {
	Directories  []drivefs.FS
	NodeID       uint32
	GetClusterID func() uint64
}

func formatResumptionFileName(storeID uint64) string {
	return formatWitnessFileName(storeID) + ".resumed"
}

// ReadResumption returns the highest run number of storeID on any drive, or 0.
func (f ResumptionFiles) ReadResumption(storeID uint64) (runNumber uint64, err error) {
	err = f.visitMajority(func(filesystem drivefs.FS) error {
		record, _, err := readWitnessRecord(filesystem, formatResumptionFileName(storeID))
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		stored, _ := binary.Uvarint(record)
		runNumber = max(runNumber, stored)
		return err
	})
	return runNumber, err
}

// WriteResumption returns once runNumber is durable.
func (f ResumptionFiles) WriteResumption(storeID, runNumber uint64) error {
	return f.visitMajority(func(filesystem drivefs.FS) error {
		return writeWitnessRecord(filesystem, formatResumptionFileName(storeID), binary.AppendUvarint(nil, runNumber))
	})
}

// visitMajority calls visit for each drive of this node and cluster, and fails unless most directories have succeeded.
func (f ResumptionFiles) visitMajority(visit func(drivefs.FS) error) error {
	var errs []error
	for _, filesystem := range f.Directories {
		loaded, _, err := loadSuperblock(filesystem)
		if err == nil && (loaded.nodeID != f.NodeID || loaded.clusterID != f.GetClusterID()) {
			err = errors.New("it belongs to another node or cluster")
		}
		if err == nil {
			err = visit(filesystem)
		}
		if err != nil {
			errs = append(errs, fmt.Errorf("drive %s: %w", filesystem.Path(), err))
		}
	}
	if 2*len(errs) < len(f.Directories) {
		return nil
	}
	return errors.Join(append(errs, fmt.Errorf("%d of %d drives are unusable, expected fewer than half", len(errs), len(f.Directories)))...)
}
