package node

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/destination"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/encryption"
	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/identity"
	"github.com/tristore/tristore/internal/pki"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/tcp"
	"github.com/tristore/tristore/internal/timing"
)

// permissionsTimeout bounds the wait of a start for restrictToOwner.
const permissionsTimeout = 2 * time.Second

// Environment is everything outside the process that a node uses.
type Environment struct {
	Listen func(address string) (net.Listener, error)
	// Dial is nil for TCP.
	Dial func(ctx context.Context, address string) (net.Conn, error)
	// DialExternal connects to destinations. It is nil for the operating system's network.
	DialExternal destination.DialFunc
	// Credentials are nil only on a simulated network.
	Credentials *pki.Credentials
	// Versions, if not zero, replaces release.SupportedVersions. Tests set it to simulate another release.
	Versions release.Range
	// RootKey is required on nodes with the control role.
	RootKey config.RootKey
	// LoadRootKey, if set, reads the file of RootKey again.
	LoadRootKey func() (config.RootKey, error)
	// LoadMasterKey, if set, reads master-key.json. Its error wraps fs.ErrNotExist if there is none.
	LoadMasterKey  func() (*encryption.MasterKey, error)
	CreationPermit identity.CreationPermit
	// IndexFS holds the node's index directory.
	IndexFS vfs.FS
	// IsMountPoint reports whether a filesystem is mounted at a path of IndexFS. It is nil if none can be.
	IsMountPoint func(path string) bool
	// LockDirectories, if set, keeps other processes from the node's directories until unlock is called.
	// It leaves a directory unlocked while isInUse returns false for it.
	LockDirectories func(isInUse func(path string) bool) (unlock func(), err error)
	// Drives has one filesystem for each drive of the node.
	Drives []drivefs.FS
	// MemTableBytes and MaxLogBytes, if not zero, size both stores. Tests shrink them, so that
	// flushes and snapshots happen with little data.
	MemTableBytes uint64
	MaxLogBytes   int
	// ChangeBufferBytes, if not zero, replaces the share of the memory limit for the unlogged changes of each store.
	ChangeBufferBytes int
	// ReadBootClock returns the time since a fixed instant, including the time for which the machine was suspended.
	ReadBootClock func() time.Duration
	// Now is the wall clock.
	Now    func() time.Time
	Hook   fault.Hook
	Logger *slog.Logger
	// KillProcess ends the process with no cleanup, and does not return. It is nil if nodes share a process.
	KillProcess func()
}

// LoadEnvironment returns the operating system's environment for a node of cluster.
func LoadEnvironment(cluster *config.Cluster, self *config.Node, logger *slog.Logger) (environment Environment, err error) {
	environment = Environment{Dial: tcp.Dial, IndexFS: newIndexFS(), ReadBootClock: readBootClock, Now: time.Now, Logger: logger}
	environment.KillProcess = func() { _ = syscall.Kill(syscall.Getpid(), syscall.SIGKILL) } // A process may always signal itself.
	environment.Listen = func(address string) (net.Listener, error) {
		if cluster.ListenHost != "" {
			_, port, _ := net.SplitHostPort(address) // validated with the cluster file
			address = net.JoinHostPort(cluster.ListenHost, port)
		}
		return tcp.Listen(address)
	}
	environment.LoadMasterKey = cluster.LoadMasterKey
	environment.CreationPermit = cluster.GetCreationPermit()
	environment.IsMountPoint = func(path string) bool { return drivefs.OS(path).IsMountPoint() }
	environment.LockDirectories = func(isInUse func(string) bool) (func(), error) {
		paths := slices.Clone(self.Drives)
		if self.IndexDirectory != "" {
			paths = append(paths, self.IndexDirectory)
		}
		return lockDirectories(paths, isInUse, logger)
	}
	if len(self.Drives) > 0 {
		if err := drivefs.CheckAsynchronousIO(); err != nil {
			return environment, err
		}
	}
	for _, directory := range self.Drives {
		environment.Drives = append(environment.Drives, drivefs.OS(directory))
	}
	// A failed or hung index drive must not keep the node from serving its data drives.
	restricted := make(chan struct{})
	go func() {
		defer close(restricted)
		if err := restrictToOwner(self.IndexDirectory); err != nil {
			logger.Error("files in index_directory may be readable by other users", "error", err)
		}
	}()
	timing.WaitForWakeup(context.Background(), permissionsTimeout, restricted)
	environment.Credentials, err = pki.LoadCredentials(cluster.SecurityDirectory, self.Name, self.ID())
	if err == nil && self.HasRole(config.RoleControl) {
		environment.RootKey, err = cluster.LoadRootKey()
		environment.LoadRootKey = cluster.LoadRootKey
	}
	if err != nil {
		return Environment{}, fmt.Errorf("%w; run \"tristore init\" and copy its files to %s", err, cluster.SecurityDirectory)
	}
	return environment, nil
}

func readBootClock() time.Duration {
	var elapsed unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &elapsed) // It fails only for an unknown clock.
	return time.Duration(elapsed.Nano())
}
