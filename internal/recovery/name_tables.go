package recovery

import (
	"context"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/extent/nametable"
	"github.com/tristore/tristore/internal/extent/reader"
	"github.com/tristore/tristore/internal/index"
)

func isUnnamedRecord(record format.RecordEntry) bool {
	_, isUnnamed := nametable.ParseReference(record.Owner)
	return isUnnamed
}

// addNameTable notes the selected keys if records are those of a readable name table. Every table of an extent
// counts, because a recovered row of control can refer to one that is deleted.
func (s *copySearch) addNameTable(ctx context.Context, extentReader *reader.Reader, records []format.RecordEntry) {
	table, err := nametable.ReadRecords(ctx, extentReader, records)
	if err != nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.unnamedKeys[table.ExtentID] == nil {
		s.unnamedKeys[table.ExtentID] = map[uint32]index.Key{}
	}
	for nameIndex, name := range table.Names {
		key := index.Key{BucketID: name.BucketID, Name: name.Key}
		if _, isSelected := s.recordsByKey[key]; isSelected {
			s.unnamedKeys[table.ExtentID][uint32(nameIndex)] = key
		}
	}
}

// resolveNames returns the object records of entries, which are those of row, with their names. It omits the erased ones.
func (c *Client) resolveNames(ctx context.Context, extentReader *reader.Reader, row *clusterpb.Extent, entries []format.RecordEntry) (named []format.RecordEntry, err error) {
	var table nametable.Table
	for _, entry := range entries {
		if reference, isUnnamed := nametable.ParseReference(entry.Owner); isUnnamed {
			if table.ExtentID == 0 {
				if table, _, err = nametable.ReadCurrent(ctx, extentReader, c.control, row, reference); err != nil {
					return nil, err
				}
			}
			if entry, err = table.Resolve(entry); err != nil {
				return nil, err
			}
		}
		if entry.BucketID != 0 {
			named = append(named, entry)
		}
	}
	return named, nil
}
