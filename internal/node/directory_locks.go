package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

// lockInterval separates the checks for a newly mounted drive, and bounds the wait for a hung one.
const lockInterval = time.Second

// directoryLock is an exclusive flock on the directory at a path. It creates no file, so it leaves a
// foreign drive or a bare mount point unchanged, and it ends with the process.
type directoryLock struct {
	path string
	file *os.File // nil while nothing is locked
}

// acquire locks the directory that is at the path now. It returns an error only if another process
// holds the lock: the drive service and the stores report a directory that is missing or unreadable.
func (l *directoryLock) acquire() error {
	file, err := os.Open(l.path)
	if err != nil {
		l.release()
		return nil
	}
	if l.file != nil && isSameFile(l.file, file) {
		return file.Close()
	}
	l.release()
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); errors.Is(err, unix.EWOULDBLOCK) {
		return errors.Join(fmt.Errorf("another process holds the lock (flock) on directory %s, or two paths of this node lead to it", l.path), file.Close())
	}
	l.file = file
	return nil
}

func (l *directoryLock) release() {
	if l.file != nil {
		_ = l.file.Close() // Nothing was written.
		l.file = nil
	}
}

func isSameFile(first, second *os.File) bool {
	firstInfo, firstErr := first.Stat()
	secondInfo, secondErr := second.Stat()
	return firstErr == nil && secondErr == nil && os.SameFile(firstInfo, secondInfo)
}

// holdLock sends the result of the first attempt, and then follows the path until ctx ends. It releases the
// lock while isInUse returns false, because an open directory keeps its filesystem from being unmounted.
func holdLock(ctx context.Context, path string, isInUse func(path string) bool, firstResult chan<- error, logger *slog.Logger) {
	lock := directoryLock{path: path}
	defer lock.release()
	// The tickers of all paths start together and do not drift, so they share one wake-up of the process.
	ticker := time.NewTicker(lockInterval)
	defer ticker.Stop()
	previousErr := lock.acquire()
	firstResult <- previousErr
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		if !isInUse(path) {
			lock.release()
			continue
		}
		err := lock.acquire()
		if err != nil && previousErr == nil {
			logger.Error("lock a newly mounted directory", "error", err)
		}
		previousErr = err
	}
}

// lockDirectories keeps other processes from using the directories until unlock is called.
func lockDirectories(paths []string, isInUse func(path string) bool, logger *slog.Logger) (unlock func(), err error) {
	ctx, cancel := context.WithCancel(context.Background())
	var holders sync.WaitGroup
	unlock = func() {
		cancel()
		holders.Wait()
	}
	results := make(chan error, len(paths))
	for _, path := range paths {
		holders.Go(func() { holdLock(ctx, path, isInUse, results, logger) })
	}
	timeout := time.After(lockInterval)
	for range paths {
		select {
		case err := <-results:
			if err != nil {
				unlock()
				return nil, err
			}
		case <-timeout:
			return unlock, nil
		}
	}
	return unlock, nil
}

// isDirectoryInUse returns false for a data drive that has failed, or that has lost all its slots in a drain or a removal.
func (n *Node) isDirectoryInUse(path string) bool {
	if !n.hasStarted.Load() || n.driveService == nil {
		return true
	}
	reports := n.driveService.Reports()
	index := slices.IndexFunc(reports, func(report *clusterpb.DriveReport) bool { return report.Path == path })
	if index < 0 {
		return true
	}
	if reports[index].Failure != "" {
		return false
	}
	m, driveID := n.Control.Map(), reports[index].Id
	if m.Drives[driveID].GetState() == clusterpb.Drive_ACTIVE {
		return true
	}
	for _, group := range m.Groups {
		if slices.Contains(group.DriveIds, driveID) {
			return true
		}
	}
	return false
}
