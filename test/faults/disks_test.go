package faults

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

const blockSize = 4096

// listFiles returns the regular files under directory whose path contains pattern. A running node may remove files meanwhile.
func listFiles(directory, pattern string) (paths []string) {
	_ = filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && strings.Contains(path[len(directory):], pattern) {
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}

func ignoreMissingFile(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// destroyDirectory removes a directory. It truncates the files too, because a running node could read them through open descriptors.
func (c *testCluster) destroyDirectory(directory string) {
	detached := directory + ".destroyed"
	c.requireSuccess(ignoreMissingFile(os.Rename(directory, detached)))
	for _, path := range listFiles(detached, "") {
		c.requireSuccess(ignoreMissingFile(os.Truncate(path, 0)))
	}
	c.waitUntil(recoveryTimeout, func() error { return os.RemoveAll(detached) })
}

// emptyDirectory replaces a directory by an empty one, as if a new disk were mounted there.
func (c *testCluster) emptyDirectory(directory string) {
	c.destroyDirectory(directory)
	c.requireSuccess(os.MkdirAll(directory, 0o700))
}

// copyDirectories takes a crash-consistent copy of directories of a running node, and returns the function that
// replaces them by that copy while the node is stopped.
func (c *testCluster) copyDirectories(owner *member, directories ...string) (rollBack func()) {
	const suffix = ".backup"
	c.signalNodes(syscall.SIGSTOP, owner)
	time.Sleep(200 * time.Millisecond) // Lets system calls in progress finish.
	for _, directory := range directories {
		c.requireSuccess(os.MkdirAll(directory, 0o700)) // An overlapping fault may have deleted it.
		if output, err := exec.Command("cp", "-a", directory, directory+suffix).CombinedOutput(); err != nil {
			c.requireSuccess(fmt.Errorf("copy %s: %w: %s", directory, err, output))
		}
	}
	c.signalNodes(syscall.SIGCONT, owner)
	return func() {
		for _, directory := range directories {
			c.destroyDirectory(directory)
			c.requireSuccess(os.Rename(directory+suffix, directory))
		}
	}
}

// flipBits inverts a few bytes at random offsets.
func flipBits(random *rand.Rand, file *os.File, size int64) error {
	for range 1 + size/(16*blockSize) {
		value, offset := make([]byte, 1), random.Int64N(size)
		if _, err := file.ReadAt(value, offset); err != nil {
			return nil // The node truncated the file.
		}
		if _, err := file.WriteAt([]byte{^value[0]}, offset); err != nil {
			return err
		}
	}
	return nil
}

// misdirectBlock copies a valid block over another one.
func misdirectBlock(random *rand.Rand, file *os.File, size int64) error {
	block, blockCount := make([]byte, blockSize), max(size/blockSize, 1)
	if _, err := file.ReadAt(block, random.Int64N(blockCount)*blockSize); err != nil {
		return nil // The node truncated the file.
	}
	_, err := file.WriteAt(block, random.Int64N(blockCount)*blockSize)
	return err
}

func truncateFile(random *rand.Rand, file *os.File, size int64) error {
	return file.Truncate(random.Int64N(size))
}

func removeFile(_ *rand.Rand, file *os.File, _ int64) error {
	return errors.Join(file.Truncate(0), ignoreMissingFile(os.Remove(file.Name())))
}

type damageFunc func(random *rand.Rand, file *os.File, size int64) error

// damageFiles applies one of damages to each file, and returns the number of files that it changed.
func (c *testCluster) damageFiles(seed uint64, paths []string, damages ...damageFunc) (damagedCount int) {
	random := rand.New(rand.NewPCG(seed, 0))
	for _, path := range slices.Sorted(slices.Values(paths)) {
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		if c.requireSuccess(ignoreMissingFile(err)); err != nil {
			continue
		}
		info, err := file.Stat()
		if err == nil && info.Size() > 0 {
			err = chooseOne(random, damages)(random, file, info.Size())
			damagedCount++
		}
		c.requireSuccess(errors.Join(err, file.Close()))
	}
	return damagedCount
}

func chooseOne[T any](random *rand.Rand, choices []T) T { return choices[random.IntN(len(choices))] }

// measureDirectory returns the total size of the files under directory whose path contains pattern.
func measureDirectory(directory, pattern string) (byteCount int64) {
	for _, path := range listFiles(directory, pattern) {
		if info, err := os.Stat(path); err == nil {
			byteCount += info.Size()
		}
	}
	return byteCount
}
