package drivefs

import (
	"io/fs"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"
)

// Operation is a kind of filesystem call, for error injection.
type Operation string

// The operations that Memory.InjectErrors can fail.
const (
	OperationRead     Operation = "read"
	OperationWrite    Operation = "write"
	OperationSync     Operation = "sync"
	OperationMetadata Operation = "metadata"
)

// Memory is an in-memory FS that distinguishes synced from unsynced state. It never blocks.
type Memory struct {
	path string

	mutex         sync.Mutex
	random        *rand.Rand
	root          *inode
	capacityBytes int64
	usedBytes     int64
	inodeCount    uint64
	isMountPoint  bool
	inject        func(operation Operation, name string) error
}

// NewMemory returns an empty directory of 1 TiB. seed determines the results of CrashClone.
func NewMemory(path string, seed uint64) *Memory {
	return &Memory{path: path, random: rand.New(rand.NewPCG(seed, 0)), root: newDirectoryInode(), capacityBytes: 1 << 40}
}

// Clone returns an independent copy in which everything is synced, without injected errors. Restarting
// a node on an old clone simulates a rollback.
func (m *Memory) Clone() *Memory {
	return m.cloneWith(func() bool { return true })
}

// CrashClone returns the directory as it may be found after a power loss: the synced state, and a
// seeded subset of the unsynced sectors, sizes and directory entries, which is empty half of the time.
func (m *Memory) CrashClone() *Memory {
	m.mutex.Lock()
	survivalProbability := max(0, 2*m.random.Float64()-1)
	m.mutex.Unlock()
	return m.cloneWith(func() bool { return m.random.Float64() < survivalProbability })
}

func (m *Memory) cloneWith(survives func() bool) *Memory {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	clone := NewMemory(m.path, m.random.Uint64())
	clone.capacityBytes, clone.isMountPoint, clone.root = m.capacityBytes, m.isMountPoint, nil
	clone.inodeCount = m.inodeCount
	if m.root != nil {
		clone.root = m.root.clone(survives)
		clone.root.visitFiles(".", func(_ string, file *inode) { clone.usedBytes += file.current.size })
	}
	return clone
}

// SetCapacity sets the total size beyond which files fail to grow with ENOSPC.
func (m *Memory) SetCapacity(capacityBytes int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.capacityBytes = capacityBytes
}

// SetInodeCount sets the number of files beyond which creations fail with ENOSPC. Zero is no limit.
func (m *Memory) SetInodeCount(inodeCount uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.inodeCount = inodeCount
}

func (m *Memory) countAvailableInodes() uint64 {
	if m.inodeCount == 0 {
		return 0
	}
	var fileCount uint64
	m.root.visitFiles(".", func(string, *inode) { fileCount++ })
	return m.inodeCount - min(fileCount, m.inodeCount)
}

// IsMountPoint implements FS.
func (m *Memory) IsMountPoint() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.isMountPoint
}

// SetMountPoint sets the result of IsMountPoint.
func (m *Memory) SetMountPoint(isMountPoint bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isMountPoint = isMountPoint
}

// InjectErrors makes every operation for which inject returns an error fail with it. inject must not
// block or call m. nil ends the injection.
func (m *Memory) InjectErrors(inject func(operation Operation, name string) error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.inject = inject
}

// Fail makes every operation fail with EIO.
func (m *Memory) Fail() { m.InjectErrors(func(Operation, string) error { return syscall.EIO }) }

// Empty replaces the directory by an empty one. Open files keep working, as they do on Linux.
func (m *Memory) Empty() { m.replaceRoot(newDirectoryInode()) }

// RemoveAll deletes the directory itself.
func (m *Memory) RemoveAll() { m.replaceRoot(nil) }

func (m *Memory) replaceRoot(root *inode) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.root != nil {
		m.root.visitFiles(".", func(_ string, file *inode) { file.isRemoved = true })
	}
	m.root, m.usedBytes = root, 0
}

// ListFiles returns every file at any depth, named by its path and ordered by it.
func (m *Memory) ListFiles() []Entry {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var entries []Entry
	if m.root != nil {
		m.root.visitFiles(".", func(name string, file *inode) { entries = append(entries, Entry{name, file.current.size}) })
	}
	return entries
}

// FlipBit durably inverts the lowest bit of the byte at offset.
func (m *Memory) FlipBit(name string, offset int64) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	file := m.find(name)
	if file == nil || offset >= file.current.size {
		return &fs.PathError{Op: "flip bit", Path: name, Err: fs.ErrNotExist}
	}
	flipped := file.current.readPage(offset / Alignment)
	flipped[offset%Alignment] ^= 1
	file.current.pages[offset/Alignment], file.synced.pages[offset/Alignment] = &flipped, &flipped
	return nil
}

func (m *Memory) find(name string) *inode {
	node := m.root
	for component := range strings.SplitSeq(name, "/") {
		if node != nil && component != "." {
			node = node.children[component]
		}
	}
	return node
}

// run calls action under the mutex, unless an error is injected.
func (m *Memory) run(operation Operation, name string, action func() error) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var err error
	if m.inject != nil {
		err = m.inject(operation, name)
	}
	if err == nil {
		err = action()
	}
	if err != nil {
		return &fs.PathError{Op: string(operation), Path: path.Join(m.path, name), Err: err}
	}
	return nil
}

func (m *Memory) runInDirectory(operation Operation, directory string, action func(directory *inode) error) error {
	return m.run(operation, directory, func() error {
		node := m.find(directory)
		if node == nil || node.children == nil {
			return fs.ErrNotExist
		}
		return action(node)
	})
}

// Path implements FS.
func (m *Memory) Path() string { return m.path }

// Open implements FS.
func (m *Memory) Open(name string, mode Mode) (file File, err error) {
	err = m.runInDirectory(OperationMetadata, path.Dir(name), func(directory *inode) error {
		if directory.children[path.Base(name)] == nil {
			if mode != ModeCreate {
				return fs.ErrNotExist
			}
			if m.inodeCount > 0 && m.countAvailableInodes() == 0 {
				return syscall.ENOSPC
			}
			directory.children[path.Base(name)] = newFileInode()
		}
		file = &memoryFile{owner: m, name: name, inode: directory.children[path.Base(name)]}
		return nil
	})
	return file, err
}

// MakeDirectory implements FS.
func (m *Memory) MakeDirectory(name string) error {
	return m.runInDirectory(OperationMetadata, path.Dir(name), func(parent *inode) error {
		if parent.children[path.Base(name)] == nil {
			parent.children[path.Base(name)] = newDirectoryInode()
		}
		return nil
	})
}

// Remove implements FS.
func (m *Memory) Remove(name string) error {
	return m.runInDirectory(OperationMetadata, path.Dir(name), func(directory *inode) error {
		node := directory.children[path.Base(name)]
		switch {
		case node == nil:
			return fs.ErrNotExist
		case len(node.children) > 0:
			return syscall.ENOTEMPTY
		}
		m.usedBytes -= node.current.size
		node.isRemoved = true
		delete(directory.children, path.Base(name))
		return nil
	})
}

// List implements FS.
func (m *Memory) List(directory string) (entries []Entry, err error) {
	err = m.runInDirectory(OperationMetadata, directory, func(node *inode) error {
		for _, name := range slices.Sorted(maps.Keys(node.children)) {
			entries = append(entries, Entry{Name: name, Size: node.children[name].current.size})
		}
		return nil
	})
	return entries, err
}

// ListNames implements FS.
func (m *Memory) ListNames(directory string) (names []string, err error) {
	entries, err := m.List(directory)
	for _, entry := range entries {
		names = append(names, entry.Name)
	}
	return names, err
}

// ReadSize implements FS.
func (m *Memory) ReadSize(name string) (size int64, err error) {
	err = m.runInDirectory(OperationMetadata, path.Dir(name), func(directory *inode) error {
		node := directory.children[path.Base(name)]
		if node == nil {
			return fs.ErrNotExist
		}
		size = node.current.size
		return nil
	})
	return size, err
}

// ReadBirthTime implements FS, like a filesystem without birth times.
func (m *Memory) ReadBirthTime(string) int64 { return 0 }

// SyncDirectory implements FS.
func (m *Memory) SyncDirectory(directory string) error {
	return m.runInDirectory(OperationSync, directory, func(node *inode) error {
		node.syncedChildren = maps.Clone(node.children)
		return nil
	})
}

// Stat implements FS.
func (m *Memory) Stat(directory string) (volume Volume, err error) {
	err = m.runInDirectory(OperationMetadata, directory, func(*inode) error {
		volume = Volume{CapacityBytes: m.capacityBytes, AvailableBytes: max(0, m.capacityBytes-m.usedBytes)}
		volume.InodeCount = m.inodeCount
		volume.AvailableInodeCount = m.countAvailableInodes()
		return nil
	})
	return volume, err
}
