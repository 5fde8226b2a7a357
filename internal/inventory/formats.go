package inventory

import (
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/klauspost/compress/gzip"
	"github.com/parquet-go/parquet-go"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/s3/sigv4"
)

// rowsPerGroup bounds the rows that a Parquet writer holds before it writes them.
const rowsPerGroup = 100_000

type rowWriter interface {
	writeRows(entries []object.ListEntry) error
	io.Closer
}

type format struct {
	name, extension, contentType string
	newWriter                    func(output io.Writer, bucketName string, columns []column) rowWriter
	formatSchema                 func(columns []column) string
}

var formats = map[clusterpb.Inventory_Format]format{
	clusterpb.Inventory_CSV: {"CSV", ".csv.gz", "application/gzip", newCSVWriter, formatCSVSchema},
	clusterpb.Inventory_PARQUET: {"Parquet", ".parquet", "application/vnd.apache.parquet", newParquetWriter, func(columns []column) string {
		return strings.Join(strings.Fields(buildParquetSchema(columns).String()), " ")
	}},
}

// csvWriter writes as Amazon does: no header, every value in quotes, and keys in URL encoding. No value then needs an escape.
type csvWriter struct {
	*gzip.Writer
	bucketName string
	columns    []column
	rows       []byte
}

func newCSVWriter(output io.Writer, bucketName string, columns []column) rowWriter {
	return &csvWriter{Writer: gzip.NewWriter(output), bucketName: bucketName, columns: columns}
}

func (w *csvWriter) writeRows(entries []object.ListEntry) error {
	rows := w.rows[:0]
	for index := range entries {
		for _, column := range w.columns {
			rows = append(appendCSVValue(append(rows, '"'), column.valueType, column.readCell(w.bucketName, &entries[index])), '"', ',')
		}
		rows[len(rows)-1] = '\n'
	}
	w.rows = rows
	_, err := w.Write(rows)
	return err
}

func appendCSVValue(output []byte, valueType columnType, value cell) []byte {
	switch {
	case value.isNull:
		return output
	case valueType == typeBoolean:
		return strconv.AppendBool(output, value.number == 1)
	case valueType == typeInteger:
		return strconv.AppendInt(output, value.number, 10)
	case valueType == typeTime:
		return time.UnixMilli(value.number).UTC().AppendFormat(output, "2006-01-02T15:04:05.000Z")
	default:
		return sigv4.AppendEscapedPath(output, value.text)
	}
}

func formatCSVSchema(columns []column) string {
	names := make([]string, len(columns))
	for index, column := range columns {
		names[index] = column.name
	}
	return strings.Join(names, ", ")
}

type parquetWriter struct {
	*parquet.Writer
	bucketName string
	columns    []column
	// leaves has the position of each column in the schema, which sorts them by name.
	leaves []parquet.LeafColumn
}

func buildParquetSchema(columns []column) *parquet.Schema {
	nodesByType := map[columnType]parquet.Node{
		typeText: parquet.String(), typeBoolean: parquet.Leaf(parquet.BooleanType), typeInteger: parquet.Int(64), typeTime: parquet.Timestamp(parquet.Millisecond),
	}
	group := parquet.Group{}
	for index, column := range columns {
		group[column.parquetName] = nodesByType[column.valueType]
		if index >= len(keyColumns) {
			group[column.parquetName] = parquet.Optional(nodesByType[column.valueType])
		}
	}
	return parquet.NewSchema("s3.inventory", group)
}

func newParquetWriter(output io.Writer, bucketName string, columns []column) rowWriter {
	schema := buildParquetSchema(columns)
	w := &parquetWriter{
		Writer:     parquet.NewWriter(output, schema, parquet.Compression(&parquet.Snappy), parquet.MaxRowsPerRowGroup(rowsPerGroup)),
		bucketName: bucketName, columns: columns,
	}
	for _, column := range columns {
		leaf, _ := schema.Lookup(column.parquetName)
		w.leaves = append(w.leaves, leaf)
	}
	return w
}

func (w *parquetWriter) writeRows(entries []object.ListEntry) error {
	rows, values := make([]parquet.Row, len(entries)), make([]parquet.Value, len(entries)*len(w.columns))
	for rowIndex := range entries {
		rows[rowIndex] = values[rowIndex*len(w.columns):][:len(w.columns)]
		for index, column := range w.columns {
			leaf, value := w.leaves[index], column.readCell(w.bucketName, &entries[rowIndex])
			converted, definitionLevel := convertParquetValue(column.valueType, value), leaf.MaxDefinitionLevel
			if value.isNull {
				converted, definitionLevel = parquet.NullValue(), 0
			}
			rows[rowIndex][leaf.ColumnIndex] = converted.Level(0, definitionLevel, leaf.ColumnIndex)
		}
	}
	_, err := w.WriteRows(rows)
	return err
}

func convertParquetValue(valueType columnType, value cell) parquet.Value {
	switch valueType {
	case typeText:
		return parquet.ByteArrayValue([]byte(value.text))
	case typeBoolean:
		return parquet.BooleanValue(value.number == 1)
	default:
		return parquet.Int64Value(value.number)
	}
}
