package inventory

import (
	"slices"
	"strings"

	"github.com/tristore/tristore/internal/checksum"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/object"
)

type columnType int

const (
	typeText columnType = iota
	typeBoolean
	typeInteger
	typeTime
)

// cell has the field for its column's type. A time is in milliseconds, and true is 1.
type cell struct {
	text   string
	number int64
	isNull bool
}

type column struct {
	// name is that of the configuration and of the CSV schema.
	name, parquetName string
	valueType         columnType
	// getCell is nil for the bucket's name.
	getCell func(*object.ListEntry) cell
}

func makeBoolean(value bool) cell {
	if value {
		return cell{number: 1}
	}
	return cell{}
}

// forContent returns getCell, except for a delete marker.
func forContent(getCell func(*object.ListEntry) cell) func(*object.ListEntry) cell {
	return func(entry *object.ListEntry) cell {
		if entry.IsDeleteMarker {
			return cell{isNull: true}
		}
		return getCell(entry)
	}
}

// The columns, in Amazon's order.
var (
	keyColumns = []column{
		{"Bucket", "bucket", typeText, nil},
		{"Key", "key", typeText, func(entry *object.ListEntry) cell { return cell{text: entry.Key} }},
	}
	versionColumns = []column{
		{"VersionId", "version_id", typeText, func(entry *object.ListEntry) cell {
			return cell{text: entry.VersionID, isNull: entry.VersionID == object.NullVersionID}
		}},
		{"IsLatest", "is_latest", typeBoolean, func(entry *object.ListEntry) cell { return makeBoolean(!entry.IsNoncurrent) }},
		{"IsDeleteMarker", "is_delete_marker", typeBoolean, func(entry *object.ListEntry) cell { return makeBoolean(entry.IsDeleteMarker) }},
	}
	optionalColumns = []column{
		{"Size", "size", typeInteger, forContent(func(entry *object.ListEntry) cell { return cell{number: entry.Size} })},
		{"LastModifiedDate", "last_modified_date", typeTime, func(entry *object.ListEntry) cell { return cell{number: entry.Modified.UnixMilli()} }},
		{"ETag", "e_tag", typeText, forContent(func(entry *object.ListEntry) cell { return cell{text: entry.ETag} })},
		{"StorageClass", "storage_class", typeText, forContent(func(*object.ListEntry) cell { return cell{text: "STANDARD"} })},
		{"IsMultipartUploaded", "is_multipart_uploaded", typeBoolean, forContent(func(entry *object.ListEntry) cell {
			return makeBoolean(strings.Contains(entry.ETag, "-"))
		})},
		{"ChecksumAlgorithm", "checksum_algorithm", typeText, forContent(func(entry *object.ListEntry) cell {
			if entry.Checksum.Algorithm == checksum.None {
				return cell{isNull: true}
			}
			return cell{text: entry.Checksum.Algorithm.String()}
		})},
	}
)

// ListOptionalFields returns the fields that a configuration can select.
func ListOptionalFields() (names []string) {
	for _, optional := range optionalColumns {
		names = append(names, optional.name)
	}
	return names
}

func selectColumns(inventory *clusterpb.Inventory) []column {
	columns := slices.Clone(keyColumns)
	if inventory.IncludesAllVersions {
		columns = append(columns, versionColumns...)
	}
	for _, optional := range optionalColumns {
		if slices.Contains(inventory.OptionalFields, optional.name) {
			columns = append(columns, optional)
		}
	}
	return columns
}

func (c *column) readCell(bucketName string, entry *object.ListEntry) cell {
	if c.getCell == nil {
		return cell{text: bucketName}
	}
	return c.getCell(entry)
}
