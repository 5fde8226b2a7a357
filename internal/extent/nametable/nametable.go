// Package nametable keeps the keys of a repacked extent's encrypted records in an extent of their own.
//
// Such a record is unnamed: its entry has only the position of its key in a table. Once the object's row is erased, nothing
// decrypts the record, so an erasure replaces the table and leaves the extent as it is. A table is never overwritten.
// The records refer to their first table, and the extent's row to its latest successor.
//
// A table only tells the collector which keys to look up. Its absence proves nothing, and neither does an erased name
// after a recovery, which can return the row.
package nametable

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/extent/reader"
)

// No bucket has the ID 0, so the stored owners of this package use it.
const (
	// tableKey is the key of a table's records, whose version ID is the ID of the described extent. It ends with the format version.
	tableKey = "names.1"
	// The key of an unnamed record is unnamedTag, the ID of its first table, and the index of its name.
	unnamedTag     = 1
	unnamedKeySize = 1 + 8 + 4

	tableHeaderSize = 8 + 4
	// NameOverhead is the stored size of a name, apart from its key.
	NameOverhead = 8 + 2
)

// ErrMissing reports that only the index knows the keys of an extent's unnamed records.
var ErrMissing = errors.New("the name table is deleted or undecodable")

// Name is the key of an object. The zero value is an erased name.
type Name struct {
	BucketID uint64
	Key      string
}

// Table has the names of one extent's unnamed records.
type Table struct {
	ExtentID uint64
	// Incarnation is the Header.RecoveryIncarnation in which the first erased name was proved unreferenced.
	Incarnation uint64
	Names       []Name
}

// Reference is the position of an unnamed record's name.
type Reference struct {
	FirstTableID uint64
	Index        uint32
}

// NewOwner returns the stored owner of an unnamed record. A recovery matches copies by their versionID, which is random.
func (r Reference) NewOwner(versionID uint64) format.Owner {
	key := binary.LittleEndian.AppendUint64([]byte{unnamedTag}, r.FirstTableID)
	return format.Owner{Key: string(binary.LittleEndian.AppendUint32(key, r.Index)), VersionID: versionID}
}

// ParseReference reverses Reference.NewOwner.
func ParseReference(owner format.Owner) (reference Reference, isUnnamed bool) {
	if owner.BucketID != 0 || len(owner.Key) != unnamedKeySize || owner.Key[0] != unnamedTag {
		return Reference{}, false
	}
	key := []byte(owner.Key)
	return Reference{binary.LittleEndian.Uint64(key[1:]), binary.LittleEndian.Uint32(key[9:])}, true
}

// NewOwner returns the stored owner of the table's own records.
func (t Table) NewOwner() format.Owner { return format.Owner{Key: tableKey, VersionID: t.ExtentID} }

// ParseTableOwner reverses Table.NewOwner.
func ParseTableOwner(owner format.Owner) (extentID uint64, isTable bool) {
	return owner.VersionID, owner.BucketID == 0 && owner.Key == tableKey
}

// HasErasedNames reports whether Incarnation applies.
func (t Table) HasErasedNames() bool { return slices.Contains(t.Names, Name{}) }

// Resolve returns entry, which is unnamed, with its name. That is empty if it was erased.
func (t Table) Resolve(entry format.RecordEntry) (format.RecordEntry, error) {
	reference, _ := ParseReference(entry.Owner)
	if entry.Locator.ExtentId != t.ExtentID || int(reference.Index) >= len(t.Names) {
		return entry, fmt.Errorf("%w: it has %d names of extent %#x, expected name %d of extent %#x", ErrMissing, len(t.Names), t.ExtentID, reference.Index, entry.Locator.ExtentId)
	}
	entry.BucketID, entry.Key = t.Names[reference.Index].BucketID, t.Names[reference.Index].Key
	return entry, nil
}

// Encode returns the concatenated records of the table's extent.
func (t Table) Encode() []byte {
	encoded := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(nil, t.Incarnation), uint32(len(t.Names)))
	for _, name := range t.Names {
		encoded = binary.LittleEndian.AppendUint64(encoded, name.BucketID)
		encoded = append(binary.LittleEndian.AppendUint16(encoded, uint16(len(name.Key))), name.Key...)
	}
	return encoded
}

func decodeTable(extentID uint64, encoded []byte) (Table, error) {
	errTruncated := fmt.Errorf("%w: it ends after %d bytes", ErrMissing, len(encoded))
	if len(encoded) < tableHeaderSize {
		return Table{}, errTruncated
	}
	table := Table{ExtentID: extentID, Incarnation: binary.LittleEndian.Uint64(encoded)}
	remaining := encoded[tableHeaderSize:]
	for range binary.LittleEndian.Uint32(encoded[8:]) {
		size := NameOverhead
		if len(remaining) >= size {
			size += int(binary.LittleEndian.Uint16(remaining[8:]))
		}
		if len(remaining) < size {
			return Table{}, errTruncated
		}
		table.Names = append(table.Names, Name{binary.LittleEndian.Uint64(remaining), string(remaining[NameOverhead:size])})
		remaining = remaining[size:]
	}
	return table, nil
}

// ReadRecords returns the table whose extent has the records of entries.
func ReadRecords(ctx context.Context, extentReader *reader.Reader, entries []format.RecordEntry) (Table, error) {
	var extentID uint64
	var encoded []byte
	for _, entry := range entries {
		var isTable bool
		if extentID, isTable = ParseTableOwner(entry.Owner); !isTable {
			return Table{}, fmt.Errorf("%w: extent %#x has other records", ErrMissing, entry.Locator.ExtentId)
		}
		record, err := extentReader.ReadRecord(ctx, entry)
		if err != nil {
			return Table{}, err
		}
		encoded = append(encoded, record.Data.Bytes...)
		record.Data.Release()
	}
	return decodeTable(extentID, encoded)
}

// ReadCurrent returns the table of the extent of row, of which reference is any unnamed record, and the table's own row.
func ReadCurrent(ctx context.Context, extentReader *reader.Reader, extents cluster.ExtentTable, row *clusterpb.Extent, reference Reference) (table Table, tableRow *clusterpb.Extent, err error) {
	tableID := cmp.Or(row.NameTableId, reference.FirstTableID)
	tableRow, err = extents.GetExtent(ctx, tableID)
	var entries []format.RecordEntry
	if err == nil {
		err = extentReader.ScanExtent(ctx, tableRow, func(entry format.RecordEntry) error {
			entries = append(entries, entry)
			return nil
		})
	}
	if err == nil {
		table, err = ReadRecords(ctx, extentReader, entries)
	}
	switch {
	case err == nil:
		return table, tableRow, nil
	case errors.Is(err, ErrMissing) || errors.Is(err, cluster.ErrExtentNotFound) || tableRow.GetUnrecoverable():
		return Table{}, nil, fmt.Errorf("%w: extent %#x: %s", ErrMissing, tableID, err.Error())
	default: // It is not wrapped, because damage of the table says nothing about the extent of row.
		return Table{}, nil, fmt.Errorf("read the name table in extent %#x: %s", tableID, err.Error())
	}
}
