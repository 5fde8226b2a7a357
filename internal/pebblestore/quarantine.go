package pebblestore

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// quarantinePrefix begins the names of the databases that were moved aside.
const quarantinePrefix = "corrupt"

// quarantineDatabase moves the database to the first unused name of corrupt, corrupt.2, corrupt.3 and
// so on. It deletes nothing: an earlier database may hold the only copy of its rows.
func quarantineDatabase(config *Config) error {
	names, err := config.FS.List(config.Directory)
	if err != nil {
		return err
	}
	name := quarantinePrefix
	for number := 2; slices.Contains(names, name); number++ {
		name = fmt.Sprintf("%s.%d", quarantinePrefix, number)
	}
	destination := config.FS.PathJoin(config.Directory, name)
	if err := config.FS.Rename(config.FS.PathJoin(config.Directory, databaseDirectory), destination); err != nil {
		return err
	}
	config.Logger.Warn("moved the store aside; keep it until the cluster is healthy", "directory", destination)
	return syncDirectory(config.FS, config.Directory)
}

// ListSetAsideDatabases returns the directories of the databases that were moved aside.
func (s *Store) ListSetAsideDatabases() (paths []string, err error) {
	names, err := s.config.FS.List(s.config.Directory)
	for _, name := range names {
		number, hasNumber := strings.CutPrefix(name, quarantinePrefix+".")
		if _, err := strconv.ParseUint(number, 10, 32); name == quarantinePrefix || hasNumber && err == nil {
			paths = append(paths, s.joinPath(name))
		}
	}
	slices.Sort(paths)
	return paths, err
}

// DeleteSetAsideDatabases deletes them, unless another directory has been mounted over the store's.
func (s *Store) DeleteSetAsideDatabases() error {
	paths, err := s.ListSetAsideDatabases()
	for _, path := range paths {
		if err := errors.Join(s.pinned.checkDirectory(), s.Err()); err != nil {
			return err
		}
		err = errors.Join(err, s.config.FS.RemoveAll(path))
	}
	return errors.Join(err, syncDirectory(s.config.FS, s.config.Directory))
}

// findQuarantine reports whether any database was moved aside.
func findQuarantine(config *Config) (bool, error) {
	names, err := config.FS.List(config.Directory)
	return slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, quarantinePrefix) }), err
}
