// Package s3_test checks the S3 API with hand-built HTTP requests.
// The numbered cases are 28 behaviors that S3 implementations commonly get wrong.
//
// Each test has its own cluster in virtual time. With the build tag "processes", the tests share a cluster of real processes.
package s3_test

import (
	"context"
	"errors"
	"io/fs"
	"log"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/devcluster"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/test/fixture"
	"github.com/tristore/tristore/test/harness"
)

// testCluster is what the tests use of either kind of cluster.
type testCluster struct {
	devcluster.Description
	transport *http.Transport
	admin     *adminapi.Client
	dial      func(ctx context.Context, network, address string) (net.Conn, error)
	// listDriveFiles returns the files of all data drives.
	listDriveFiles func() ([]driveFile, error)
	// executable is the tristore binary of a cluster of processes.
	executable string
}

// driveFile is a file that the collector may delete at any time. Its functions then return fs.ErrNotExist.
type driveFile struct {
	path      string
	read      func() ([]byte, error)
	overwrite func(content []byte) error
}

// sharedCluster is nil unless fixture.UsesProcesses is true.
var sharedCluster *testCluster

func TestMain(m *testing.M) {
	if fixture.UsesProcesses {
		processes, err := fixture.Start(devcluster.Layout{Settings: getCollectionSettings()}, false)
		if err != nil {
			log.Fatal(err)
		}
		defer processes.Close()
		if sharedCluster, err = connectToProcesses(processes); err != nil {
			log.Panic(err)
		}
	}
	m.Run()
}

// runWithBucket calls test, in parallel with the other tests, with a client of a new bucket.
func runWithBucket(t *testing.T, test func(t *testing.T, c client)) {
	t.Parallel()
	if fixture.UsesProcesses {
		test(t, newBucket(t, sharedCluster))
		return
	}
	synctest.Test(t, func(t *testing.T) { test(t, newBucket(t, startSimulatedCluster(t, getCollectionSettings()))) })
}

// runWithOwnCluster is runWithBucket for a test that damages its cluster, which has the default settings.
func runWithOwnCluster(t *testing.T, test func(t *testing.T, c client)) {
	t.Parallel()
	if fixture.UsesProcesses {
		test(t, newBucket(t, startProcesses(t, devcluster.Layout{})))
		return
	}
	synctest.Test(t, func(t *testing.T) { test(t, newBucket(t, startSimulatedCluster(t, nil))) })
}

// startProcesses starts a cluster that stops when t ends.
func startProcesses(t testing.TB, layout devcluster.Layout) *testCluster {
	processes, err := fixture.Start(layout, false)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { processes.Close() })
	cluster, err := connectToProcesses(processes)
	if err != nil {
		t.Fatal(err)
	}
	return cluster
}

func connectToProcesses(processes *fixture.Cluster) (*testCluster, error) {
	transport, err := harness.NewTransport(processes.CertificateFile)
	return &testCluster{
		Description: processes.Description, transport: transport, admin: processes.NewAdminClient(),
		dial: new(net.Dialer).DialContext, executable: processes.Executable,
		listDriveFiles: func() ([]driveFile, error) { return listDirectoryFiles(processes.Nodes) },
	}, err
}

func listDirectoryFiles(nodes []devcluster.NodeDescription) (files []driveFile, err error) {
	addFile := func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			files = append(files, driveFile{
				path:      path,
				read:      func() ([]byte, error) { return os.ReadFile(path) },
				overwrite: func(content []byte) error { return os.WriteFile(path, content, 0o600) },
			})
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil // The collector deleted the entry during the scan.
		}
		return err
	}
	for _, node := range nodes {
		for _, drive := range node.Drives {
			err = errors.Join(err, filepath.WalkDir(drive, addFile))
		}
	}
	return files, err
}

func startSimulatedCluster(t *testing.T, settings map[string]string) *testCluster {
	simulated := fixture.StartSimulated(t, settings, false)
	listDriveFiles := func() (files []driveFile, _ error) {
		for _, nodeIndex := range simulated.ListNodes() {
			for _, drive := range simulated.Disks(nodeIndex).Drives {
				for _, entry := range drive.ListFiles() {
					files = append(files, newMemoryFile(drive, entry))
				}
			}
		}
		return files, nil
	}
	return &testCluster{
		Description: simulated.Description, transport: simulated.Transport, admin: simulated.NewAdminClient(0),
		dial: simulated.Dial, listDriveFiles: listDriveFiles,
	}
}

func newMemoryFile(drive *drivefs.Memory, entry drivefs.Entry) driveFile {
	read := func() ([]byte, error) {
		file, err := drive.Open(entry.Name, drivefs.ModeReadCached)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		content := make([]byte, entry.Size)
		byteCount, err := file.ReadAt(content, 0)
		return content[:byteCount], err
	}
	overwrite := func(content []byte) error {
		file, err := drive.Open(entry.Name, drivefs.ModeWrite)
		if err != nil {
			return err
		}
		defer file.Close()
		return errors.Join(file.Truncate(0), file.WriteAt([][]byte{content}, 0))
	}
	return driveFile{path: filepath.Join(drive.Path(), entry.Name), read: read, overwrite: overwrite}
}
