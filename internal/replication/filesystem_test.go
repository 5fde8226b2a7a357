package replication

import (
	"errors"
	"io/fs"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/tristore/tristore/internal/rpc"
)

func TestEmptyStoreOccupiesLittleDiskSpace(t *testing.T) {
	const maxAllocatedBytes = 1 << 20
	config := Config{Transport: rpc.New(rpc.Config{NodeID: 1}), Directory: t.TempDir()}
	defer config.Transport.Close()
	config.applyDefaults()
	opened, err := openStore(&config)
	if err != nil {
		t.Fatal(err)
	}
	var allocatedBytes int64
	err = errors.Join(opened.close(), filepath.Walk(config.Directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			allocatedBytes += info.Sys().(*syscall.Stat_t).Blocks * 512
		}
		return err
	}))
	if err != nil || allocatedBytes > maxAllocatedBytes {
		t.Fatalf("the store occupies %d bytes (error %v), expected at most %d", allocatedBytes, err, maxAllocatedBytes)
	}
}
