package node

import (
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/config"
)

func TestSecondProcessExitsBeforeItListens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		logger, drive := slog.New(slog.DiscardHandler), filepath.Join(t.TempDir(), "drive")
		errListen := errors.New("the node has tried to listen")
		environment := Environment{
			Logger: logger,
			LockDirectories: func(isInUse func(string) bool) (func(), error) {
				return lockDirectories([]string{drive + ".absent", drive}, isInUse, logger)
			},
			Listen: func(string) (net.Listener, error) { return nil, errListen },
		}
		file := &config.Cluster{Nodes: []config.Node{{Name: "node"}}}
		requireRefusal := func() {
			t.Helper()
			if _, err := Start(file, &file.Nodes[0], environment); err == nil || !strings.Contains(err.Error(), "lock (flock) on directory "+drive) {
				t.Errorf("Start returned %v, expected an error that names the lock", err)
			}
		}
		if err := os.Mkdir(drive, 0o700); err != nil {
			t.Fatal(err)
		}
		unlock, err := environment.LockDirectories(func(string) bool { return true })
		if err != nil {
			t.Fatal(err)
		}
		requireRefusal()

		if err := errors.Join(os.Rename(drive, drive+".old"), os.Mkdir(drive, 0o700)); err != nil {
			t.Error(err)
		}
		time.Sleep(3 * lockInterval / 2)
		requireRefusal()

		unlock()
		if _, err := Start(file, &file.Nodes[0], environment); !errors.Is(err, errListen) {
			t.Errorf("Start returned %v after the first process ended, expected %v", err, errListen)
		}
	})
}

func TestDirectoryIsLockedOnlyWhileItIsInUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isInUse atomic.Bool
		other := directoryLock{path: t.TempDir()}
		unlock, err := lockDirectories([]string{other.path}, func(string) bool { return isInUse.Load() }, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		defer unlock()
		for _, expected := range []bool{false, true} {
			isInUse.Store(expected)
			time.Sleep(lockInterval)
			synctest.Wait()
			if isLocked := other.acquire() != nil; isLocked != expected {
				t.Errorf("isLocked is %t, expected %t", isLocked, expected)
			}
			other.release()
		}
	})
}
