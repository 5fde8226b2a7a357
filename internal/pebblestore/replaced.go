package pebblestore

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// replacedPrefix and an incarnation name a copy of the database from before that incarnation replaced rows.
	replacedPrefix   = "replaced."
	incompleteSuffix = ".tmp"
)

// KeepReplacedRows makes a durable copy of the database, unless incarnation has one. The copy shares the table files.
func (s *Store) KeepReplacedRows(incarnation uint64) error {
	filesystem := s.config.FS
	path := s.joinPath(fmt.Sprint(replacedPrefix, incarnation))
	if _, err := filesystem.Stat(path); err == nil {
		return nil
	}
	if err := filesystem.RemoveAll(path + incompleteSuffix); err != nil {
		return err
	}
	if err := s.database.Checkpoint(path+incompleteSuffix, pebble.WithFlushedWAL()); err != nil {
		return fmt.Errorf("copy the database to %s: %w", path, err)
	}
	if err := filesystem.Rename(path+incompleteSuffix, path); err != nil {
		return err
	}
	s.config.Logger.Warn("keeping the replaced replicas until the recovery is released", "directory", path)
	return syncDirectory(filesystem, s.config.Directory)
}

// DeleteReplacedRows deletes the copies of the incarnations up to releasedIncarnation.
func (s *Store) DeleteReplacedRows(releasedIncarnation uint64) error {
	names, err := s.config.FS.List(s.config.Directory)
	for _, name := range names {
		number, isCopy := strings.CutPrefix(strings.TrimSuffix(name, incompleteSuffix), replacedPrefix)
		if incarnation, err := strconv.ParseUint(number, 10, 64); !isCopy || err != nil || incarnation > releasedIncarnation {
			continue
		}
		if err := errors.Join(s.pinned.checkDirectory(), s.Err()); err != nil {
			return err
		}
		err = errors.Join(err, s.config.FS.RemoveAll(s.joinPath(name)), syncDirectory(s.config.FS, s.config.Directory))
	}
	return err
}
