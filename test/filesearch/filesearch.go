// Package filesearch finds text in files, and in the compressed blocks of Pebble's tables.
package filesearch

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// FindText returns the files at or below path that contain text. It skips a file that is removed meanwhile.
func FindText(fs vfs.FS, path, text string) (paths []string, err error) {
	info, err := fs.Stat(path)
	if err != nil {
		return nil, ignoreRemoval(err)
	}
	if !info.IsDir() {
		found, err := searchFile(fs, path, []byte(text))
		if found {
			paths = []string{path}
		}
		return paths, ignoreRemoval(err)
	}
	names, err := fs.List(path)
	err = ignoreRemoval(err)
	for _, name := range names {
		childPaths, childErr := FindText(fs, fs.PathJoin(path, name), text)
		paths = append(paths, childPaths...)
		err = errors.Join(err, childErr)
	}
	return paths, err
}

func ignoreRemoval(err error) error {
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return err
}

func searchFile(fs vfs.FS, path string, text []byte) (bool, error) {
	file, err := fs.Open(path)
	if err != nil {
		return false, err
	}
	defer file.Close()
	contents, err := io.ReadAll(file)
	if found := bytes.Contains(contents, text); found || err != nil || !strings.HasSuffix(path, ".sst") {
		return found, err
	}
	decoded, err := decodeTable(contents)
	if err != nil {
		return false, fmt.Errorf("decode table %s: %w", path, err)
	}
	return bytes.Contains(decoded, text), nil
}

// decodeTable concatenates all keys and values of a table, including tombstones and overwritten values.
func decodeTable(contents []byte) (decoded []byte, err error) {
	options := &pebble.Options{}
	options.EnsureDefaults()
	reader, err := sstable.NewMemReader(contents, options.MakeReaderOptions())
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	rows, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	for row := rows.First(); row != nil; row = rows.Next() {
		value, _, err := row.Value(nil)
		if err != nil {
			return nil, err
		}
		decoded = append(append(decoded, row.K.UserKey...), value...)
	}
	spans, err := reader.NewRawRangeDelIter(context.Background(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if err != nil || spans == nil {
		return decoded, errors.Join(err, rows.Error())
	}
	defer spans.Close()
	span, err := spans.First()
	for ; span != nil; span, err = spans.Next() {
		decoded = append(append(decoded, span.Start...), span.End...)
	}
	return decoded, errors.Join(err, rows.Error())
}
