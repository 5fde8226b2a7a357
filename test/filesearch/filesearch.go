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

// FindText returns the files at or below path that contain text.
func FindText(fs vfs.FS, path, text string) (paths []string, err error) {
	err = VisitFiles(fs, path, func(path string, contents []byte) {
		if bytes.Contains(contents, []byte(text)) {
			paths = append(paths, path)
		}
	})
	return paths, err
}

// VisitFiles calls visit for each file at or below path. The contents of a table are followed by its decoded rows.
// It skips a file that is removed meanwhile.
func VisitFiles(fs vfs.FS, path string, visit func(path string, contents []byte)) error {
	info, err := fs.Stat(path)
	if err != nil {
		return ignoreRemoval(err)
	}
	if !info.IsDir() {
		return ignoreRemoval(visitFile(fs, path, visit))
	}
	names, err := fs.List(path)
	err = ignoreRemoval(err)
	for _, name := range names {
		err = errors.Join(err, VisitFiles(fs, fs.PathJoin(path, name), visit))
	}
	return err
}

func ignoreRemoval(err error) error {
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return err
}

func visitFile(fs vfs.FS, path string, visit func(path string, contents []byte)) error {
	file, err := fs.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	contents, err := io.ReadAll(file)
	var decoded []byte
	if err == nil && strings.HasSuffix(path, ".sst") {
		if decoded, err = decodeTable(contents); err != nil {
			err = fmt.Errorf("decode table %s: %w", path, err)
		}
	}
	visit(path, append(contents, decoded...))
	return err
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
