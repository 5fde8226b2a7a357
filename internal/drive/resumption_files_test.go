package drive

import (
	"testing"

	"github.com/tristore/tristore/internal/drive/drivefs"
)

func TestResumptionsNeedMostDrivesOfTheNode(t *testing.T) {
	const nodeID, clusterID, storeID = 1, 2, 3
	format := func(nodeID uint32, clusterID uint64) drivefs.FS {
		filesystem := drivefs.NewMemory("drive", 1)
		if err := formatDrive(filesystem, nodeID, clusterID); err != nil {
			t.Fatal(err)
		}
		return filesystem
	}
	openFiles := func(directories ...drivefs.FS) ResumptionFiles {
		return ResumptionFiles{Directories: directories, NodeID: nodeID, GetClusterID: func() uint64 { return clusterID }}
	}
	first, second, third := format(nodeID, clusterID), format(nodeID, clusterID), format(nodeID, clusterID)
	unmounted, foreign := drivefs.NewMemory("unmounted", 1), format(nodeID, clusterID+1)
	if runNumber, err := openFiles(first, second, third).ReadResumption(storeID); runNumber != 0 || err != nil {
		t.Fatalf("the run number before any write is %d with error %v, expected 0", runNumber, err)
	}
	if err := openFiles(first, second, foreign).WriteResumption(storeID, 300); err != nil {
		t.Fatal(err)
	}
	if runNumber, err := openFiles(unmounted, second, third).ReadResumption(storeID); runNumber != 300 || err != nil {
		t.Errorf("the run number is %d with error %v, expected 300", runNumber, err)
	}
	if err := overwriteFile(second, formatResumptionFileName(storeID), []byte("corrupt")); err != nil {
		t.Fatal(err)
	}
	if _, err := openFiles(unmounted, second, third).ReadResumption(storeID); err == nil {
		t.Error("a read succeeded with one unmounted and one corrupt drive of three")
	}
	if err := openFiles(first, unmounted, foreign).WriteResumption(storeID, 301); err == nil {
		t.Error("a write succeeded on one drive of three")
	}
	for _, filesystem := range []drivefs.FS{unmounted, foreign} {
		if _, err := filesystem.Open(formatResumptionFileName(storeID), drivefs.ModeRead); err == nil {
			t.Errorf("directory %s was written", filesystem.Path())
		}
	}
}
