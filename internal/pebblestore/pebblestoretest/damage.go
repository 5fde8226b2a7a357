// Package pebblestoretest damages the files of a closed store.
package pebblestoretest

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Files holds the contents of the files of one directory, by name.
type Files map[string][]byte

// ReadFiles returns the files in directory.
func ReadFiles(t testing.TB, fs vfs.FS, directory string) Files {
	names, err := fs.List(directory)
	requireNoError(t, err)
	files := Files{}
	for _, name := range names {
		file, err := fs.Open(path.Join(directory, name))
		requireNoError(t, err)
		files[name], err = io.ReadAll(file)
		requireNoError(t, err, file.Close())
	}
	return files
}

// WriteFiles durably replaces the contents of directory, which exists, with files.
func WriteFiles(t testing.TB, fs vfs.FS, directory string, files Files) {
	for name := range ReadFiles(t, fs, directory) {
		requireNoError(t, fs.Remove(path.Join(directory, name)))
	}
	for name, contents := range files {
		file, err := fs.Create(path.Join(directory, name), vfs.WriteCategoryUnspecified)
		requireNoError(t, err)
		_, err = file.Write(slices.Clone(contents))
		requireNoError(t, err, file.Sync(), file.Close())
	}
	entries, err := fs.OpenDir(directory)
	requireNoError(t, err)
	requireNoError(t, entries.Sync(), entries.Close())
}

// DamageFiles returns current with a random subset of its files removed, truncated, corrupted or
// rolled back to their state in older, and a description of each change. Independent damage is mostly
// evident to Pebble, so one call in three begins with a consistent rollback of all but the WALs.
func DamageFiles(random *rand.Rand, current, older Files) (damaged Files, changes []string) {
	allFiles := maps.Clone(older)
	maps.Copy(allFiles, current)
	names := slices.Sorted(maps.Keys(allFiles))
	damaged = maps.Clone(current)
	rollBackFile := func(name string) {
		delete(damaged, name)
		if contents, found := older[name]; found {
			damaged[name] = contents
		}
		changes = append(changes, name+" rolled back")
	}
	damageCount := 1 + random.IntN(1+random.IntN(2)*random.IntN(len(names)))
	if random.IntN(3) == 0 {
		damageCount--
		for _, name := range names {
			if path.Ext(name) != ".log" || current[name] == nil {
				rollBackFile(name)
			}
		}
	}
	for _, index := range random.Perm(len(names))[:damageCount] {
		name := names[index]
		contents := slices.Clone(damaged[name])
		offset := random.IntN(max(len(contents), 1))
		switch kind := random.IntN(4); {
		case kind == 0:
			rollBackFile(name)
		case kind == 1 || len(contents) == 0:
			delete(damaged, name)
			changes = append(changes, name+" removed")
		case kind == 2:
			damaged[name] = contents[:offset]
			changes = append(changes, fmt.Sprintf("%s truncated to %d bytes", name, offset))
		default:
			contents[offset] ^= 1 << random.IntN(8)
			damaged[name] = contents
			changes = append(changes, fmt.Sprintf("%s corrupted at offset %d", name, offset))
		}
	}
	return damaged, changes
}

func requireNoError(t testing.TB, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}
