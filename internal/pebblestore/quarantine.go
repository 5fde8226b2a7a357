package pebblestore

import (
	"fmt"
	"slices"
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

// findQuarantine reports whether any database was moved aside.
func findQuarantine(config *Config) (bool, error) {
	names, err := config.FS.List(config.Directory)
	return slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, quarantinePrefix) }), err
}
