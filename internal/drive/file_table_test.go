package drive_test

import (
	"context"
	"errors"
	"path"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/drive/drivetest"
)

const listedFileCount = 8000

// coldFS counts the reads of inodes, each of which takes a seek.
type coldFS struct {
	drivefs.FS
	readCount atomic.Int64
}

func (c *coldFS) ReadSize(name string) (int64, error) {
	c.readCount.Add(1)
	time.Sleep(10 * time.Millisecond)
	return c.FS.ReadSize(name)
}

func setFileLength(t *testing.T, filesystem drivefs.FS, sequence uint64, blockCount int64) {
	name := drive.ShardFilePath(cluster.ExtentID(1, sequence), 0)
	makeErr := filesystem.MakeDirectory(path.Dir(name))
	file, err := filesystem.Open(name, drivefs.ModeCreate)
	if err == nil {
		err = errors.Join(makeErr, file.Truncate(blockCount*drive.BlockSize), file.Close())
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestEveryListingFindsOneTruncatedFileInALargeGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		drives := drivetest.NewCluster(t, 1, 3, 1)
		node := drives.Nodes[0]
		for sequence := range uint64(listedFileCount) {
			setFileLength(t, node.Memory, sequence, 2)
		}
		for expectedCount := range 4 {
			files, err := drives.Client.ListShardFiles(t.Context(), node.Address(), 1)
			if count := len(slices.DeleteFunc(files, func(file drive.ShardFile) bool { return file.BlockCount == 2 })); err != nil || count != expectedCount {
				t.Fatalf("the listing has %d short files and the error %v, expected %d", count, err, expectedCount)
			}
			setFileLength(t, node.Memory, uint64(1000*expectedCount+17), 0)
		}
	})
}

func TestListingOfALargeGroupReadsFewInodesAndFindsEveryChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		drives := drivetest.NewCluster(t, 1, 3, 1)
		node, address := drives.Nodes[0], drives.Nodes[0].Address()
		node.Stop()
		for sequence := range uint64(listedFileCount) {
			setFileLength(t, node.Memory, sequence, 2)
		}
		filesystem := &coldFS{FS: node.Memory}
		node.Transport = drives.Network.NewTransport(t, node.ID)
		node.Service = drive.NewService(drive.Config{Transport: node.Transport, Source: drives.Source, Directories: []drivefs.FS{filesystem}})
		listFiles := func() ([]drive.ShardFile, error) {
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			return drives.Client.ListShardFiles(ctx, address, 1)
		}
		countShortFiles := func(expectedFileCount int) int {
			initialCount := filesystem.readCount.Load()
			files, err := listFiles()
			if readCount := filesystem.readCount.Load() - initialCount; err != nil || len(files) != expectedFileCount || readCount > 260 {
				t.Fatalf("%d files were listed with %d reads of inodes and the error %v, expected %d with at most 260", len(files), readCount, err, expectedFileCount)
			}
			return len(slices.DeleteFunc(files, func(file drive.ShardFile) bool { return file.BlockCount == 2 }))
		}

		// A pass over all inodes takes 80 s.
		listWithRetries := func() {
			for attempt := 0; ; attempt++ {
				if _, err := listFiles(); err == nil {
					break
				} else if attempt == 5 {
					t.Fatal(err)
				}
				time.Sleep(time.Second)
			}
		}
		listWithRetries()

		trimFile := func(sequence uint64) {
			if err := drives.Client.Trim(t.Context(), drive.Shard{Address: address, ExtentID: cluster.ExtentID(1, sequence)}, 1); err != nil {
				t.Fatal(err)
			}
		}
		trimFile(7000)
		time.Sleep(10 * time.Minute) // Its writer ends.
		trimFile(7001)
		setFileLength(t, node.Memory, listedFileCount, 1)
		if err := errors.Join(node.Memory.Remove(drive.ShardFilePath(cluster.ExtentID(1, 1), 0)), node.Memory.Remove(drive.ShardFilePath(cluster.ExtentID(1, 2), 0))); err != nil {
			t.Fatal(err)
		}
		if count := countShortFiles(listedFileCount - 1); count != 3 {
			t.Errorf("the next listing has %d short files, expected 3", count)
		}

		setFileLength(t, node.Memory, 5, 1)
		for range listedFileCount/256 + 1 {
			listWithRetries()
		}
		if count := countShortFiles(listedFileCount - 1); count != 4 {
			t.Errorf("the listing after a rotation has %d short files, expected 4", count)
		}

		for sequence := range uint64(40) {
			setFileLength(t, node.Memory, 4000+sequence, 1)
		}
		listWithRetries()
		if count := countShortFiles(listedFileCount - 1); count != 44 {
			t.Errorf("the listing after the truncation of 40 consecutive files has %d short files, expected 44", count)
		}
	})
}
