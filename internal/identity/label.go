package identity

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tristore/tristore/internal/drive"
)

const (
	labelFileName = "incarnation"
	maxLabelBytes = 1024
	// labelReadTimeout bounds the delay that a hung index drive adds to a start.
	labelReadTimeout = 10 * time.Second

	labelPrefix       = "tristore incarnation v2 "
	legacyLabelPrefix = "tristore incarnation v1 "
)

// errNoLabel reports that the label is absent or damaged.
var errNoLabel = errors.New("no valid label")

var errLabelTimeout = fmt.Errorf("its drive has not answered for %v", labelReadTimeout)

// stage is how far the node had come when it wrote its label.
type stage string

const (
	stageProposed stage = "proposed"
	stageJoined   stage = "joined"
	// stageLegacy is a label of version 1. The node has joined, and its stores may lack the cluster ID.
	stageLegacy stage = "legacy"
)

// label is the file that names the owner of an index directory; see docs/formats/identity.md.
type label struct {
	clusterID uint64
	// nodeID is zero in stageLegacy.
	nodeID uint32
	stage  stage
}

func (l label) encode() string {
	prefix, fields := labelPrefix, fmt.Sprintf("%016x %08x %s", l.clusterID, l.nodeID, l.stage)
	if l.stage == stageLegacy {
		prefix = legacyLabelPrefix
		fields = fmt.Sprintf("%016x", l.clusterID)
	}
	return fmt.Sprintf("%s%s %08x\n", prefix, fields, crc32.ChecksumIEEE([]byte(fields)))
}

func decodeLabel(text string) (decoded label, isValid bool) {
	var err error
	if strings.HasPrefix(text, legacyLabelPrefix) {
		decoded.stage = stageLegacy
		_, err = fmt.Sscanf(text, legacyLabelPrefix+"%x", &decoded.clusterID)
	} else {
		_, err = fmt.Sscanf(text, labelPrefix+"%x %x %s", &decoded.clusterID, &decoded.nodeID, &decoded.stage)
	}
	return decoded, err == nil && decoded.encode() == text
}

// readLabel fails with errLabelTimeout after labelReadTimeout, and then at once until that read has returned.
func (r *Resolver) readLabel() (label, error) {
	if r.config.Directory == "" {
		return label{}, errNoLabel
	}
	if hung := r.hungLabelRead.Load(); hung == nil || len(*hung) > 0 {
		results := make(chan labelResult, 1)
		go func() {
			found, err := r.readLabelFile()
			results <- labelResult{found, err}
		}()
		select {
		case result := <-results:
			return result.found, result.err
		case <-time.After(labelReadTimeout):
			r.hungLabelRead.Store(&results)
		}
	}
	return label{}, fmt.Errorf("index directory %s: %w", r.config.Directory, errLabelTimeout)
}

type labelResult struct {
	found label
	err   error
}

// readFile returns at most maxBytes of a file in the index directory.
func (r *Resolver) readFile(name string, maxBytes int64) ([]byte, error) {
	file, err := r.config.FS.Open(r.config.FS.PathJoin(r.config.Directory, name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, maxBytes))
}

func (r *Resolver) readLabelFile() (label, error) {
	path := r.config.FS.PathJoin(r.config.Directory, labelFileName)
	text, err := r.readFile(labelFileName, maxLabelBytes)
	if errors.Is(err, fs.ErrNotExist) {
		// A directory that cannot be listed is absent, or fails when it is labeled.
		if names, _ := r.config.FS.List(r.config.Directory); slices.ContainsFunc(names, drive.IsSuperblockName) {
			return label{}, fmt.Errorf("index directory %s is a data drive; %s", r.config.Directory, wrongDriveRemedy)
		}
		return label{}, fmt.Errorf("%w: %s does not exist", errNoLabel, path)
	}
	if err != nil {
		return label{}, fmt.Errorf("read %s: %w", path, err)
	}
	decoded, isValid := decodeLabel(string(text))
	if !isValid {
		return label{}, fmt.Errorf("%w: %s is damaged", errNoLabel, path)
	}
	return decoded, nil
}

func (r *Resolver) writeLabel(clusterID uint64, reached stage) error {
	return r.replaceFile(labelFileName, []byte(label{clusterID: clusterID, nodeID: r.config.NodeID, stage: reached}.encode()))
}

// replaceFile replaces a file in the index directory atomically and durably.
func (r *Resolver) replaceFile(name string, contents []byte) error {
	filesystem, directory := r.config.FS, r.config.Directory
	path := filesystem.PathJoin(directory, name)
	modifiedDirectories := listModifiedDirectories(filesystem, directory)
	if err := filesystem.MkdirAll(directory, 0o700); err != nil {
		return fmt.Errorf("create %s: %w", directory, err)
	}
	file, err := filesystem.Create(path+".tmp", vfs.WriteCategoryUnspecified)
	if err != nil {
		return fmt.Errorf("create %s.tmp: %w", path, err)
	}
	_, err = file.Write(contents)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return fmt.Errorf("write %s.tmp: %w", path, err)
	}
	if err := filesystem.Rename(path+".tmp", path); err != nil {
		return fmt.Errorf("rename to %s: %w", path, err)
	}
	for _, parent := range modifiedDirectories {
		handle, err := filesystem.OpenDir(parent)
		if err == nil {
			err = errors.Join(handle.Sync(), handle.Close())
		}
		if err != nil {
			return fmt.Errorf("sync %s: %w", parent, err)
		}
	}
	return nil
}

// listModifiedDirectories returns directory, and its ancestors up to the first one that exists.
func listModifiedDirectories(filesystem vfs.FS, directory string) []string {
	directories := []string{directory}
	for directory != filesystem.PathDir(directory) {
		directory = filesystem.PathDir(directory)
		directories = append(directories, directory)
		if _, err := filesystem.Stat(directory); err == nil {
			break
		}
	}
	return directories
}
