package history

import (
	"encoding/binary"
	"errors"
)

// Bits of the flags field of an encoded operation.
const (
	flagReadBack = 1 << iota
	flagVersion
	flagPage
	flagTruncated
	flagAbandoned
)

// blockEncoder serializes operations. Start times are deltas within the block.
type blockEncoder struct {
	data          []byte
	previousStart int64
}

func (e *blockEncoder) appendOperation(operation *Operation) {
	var flags byte
	if operation.Abandoned {
		flags |= flagAbandoned
	}
	if operation.ReadBack {
		flags |= flagReadBack
	}
	if operation.Version != (Version{}) {
		flags |= flagVersion
	}
	if operation.Page != nil {
		flags |= flagPage
		if operation.Page.Truncated {
			flags |= flagTruncated
		}
	}
	e.data = append(e.data, byte(operation.Kind), byte(operation.Outcome), flags)
	e.appendInteger(int64(operation.Status))
	e.appendInteger(int64(operation.Endpoint))
	e.appendInteger(operation.Start - e.previousStart)
	e.appendInteger(operation.End - operation.Start)
	e.previousStart = operation.Start
	e.appendString(operation.Key)
	if flags&flagVersion != 0 {
		e.appendHash(operation.Version.Seed)
		e.appendInteger(operation.Version.Size)
		e.appendHash(operation.Version.ETag)
	}
	if page := operation.Page; page != nil {
		e.appendString(page.After)
		e.appendString(page.Delimiter)
		e.appendInteger(int64(len(page.Entries)))
		for _, entry := range page.Entries {
			e.appendString(entry.Key)
			e.appendInteger(entry.Size)
			e.appendHash(entry.ETag)
		}
		e.appendInteger(int64(len(page.CommonPrefixes)))
		for _, commonPrefix := range page.CommonPrefixes {
			e.appendString(commonPrefix)
		}
	}
}

func (e *blockEncoder) appendInteger(value int64) { e.data = binary.AppendVarint(e.data, value) }

func (e *blockEncoder) appendHash(value uint64) {
	e.data = binary.BigEndian.AppendUint64(e.data, value)
}

func (e *blockEncoder) appendString(value string) {
	e.appendInteger(int64(len(value)))
	e.data = append(e.data, value...)
}

// blockDecoder reads fields until one is invalid, and zero values from then on.
type blockDecoder struct {
	data []byte
	// text is a copy of data from which all strings of the block are sliced.
	text    string
	offset  int
	invalid bool
}

func decodeBlock(data []byte) ([]Operation, error) {
	decoder := blockDecoder{data: data, text: string(data)}
	var operations []Operation
	var previousStart int64
	for decoder.offset < len(data) && !decoder.invalid {
		operation := decoder.readOperation(previousStart)
		operations = append(operations, operation)
		previousStart = operation.Start
	}
	if decoder.invalid {
		return nil, errors.New("invalid operation encoding")
	}
	return operations, nil
}

func (d *blockDecoder) readOperation(previousStart int64) Operation {
	operation := Operation{Kind: Kind(d.readUnsigned(1)), Outcome: Outcome(d.readUnsigned(1))}
	flags := d.readUnsigned(1)
	operation.Abandoned = flags&flagAbandoned != 0
	operation.ReadBack = flags&flagReadBack != 0
	operation.Status = uint16(d.readInteger())
	operation.Endpoint = uint16(d.readInteger())
	operation.Start = previousStart + d.readInteger()
	operation.End = operation.Start + d.readInteger()
	operation.Key = d.readString()
	if flags&flagVersion != 0 {
		operation.Version = Version{Seed: d.readUnsigned(8), Size: d.readInteger(), ETag: d.readUnsigned(8)}
	}
	if flags&flagPage != 0 {
		page := &Page{After: d.readString(), Delimiter: d.readString(), Truncated: flags&flagTruncated != 0}
		if count := d.readLength(); count > 0 {
			page.Entries = make([]Entry, count)
		}
		for index := range page.Entries {
			page.Entries[index] = Entry{Key: d.readString(), Size: d.readInteger(), ETag: d.readUnsigned(8)}
		}
		for range d.readLength() {
			page.CommonPrefixes = append(page.CommonPrefixes, d.readString())
		}
		operation.Page = page
	}
	lacksPage := operation.Kind == List && operation.Outcome == OK && operation.Page == nil
	if operation.Kind >= KindCount || operation.Outcome >= OutcomeCount || operation.End < operation.Start || lacksPage {
		d.invalid = true
	}
	return operation
}

func (d *blockDecoder) readUnsigned(byteCount int) uint64 {
	if d.invalid = d.invalid || len(d.data)-d.offset < byteCount; d.invalid {
		return 0
	}
	var value uint64
	for _, next := range d.data[d.offset : d.offset+byteCount] {
		value = value<<8 | uint64(next)
	}
	d.offset += byteCount
	return value
}

func (d *blockDecoder) readInteger() int64 {
	value, length := binary.Varint(d.data[d.offset:])
	if d.invalid = d.invalid || length <= 0; d.invalid {
		return 0
	}
	d.offset += length
	return value
}

// readLength returns a count of bytes or elements, which cannot exceed the remaining bytes.
func (d *blockDecoder) readLength() int {
	length := d.readInteger()
	if d.invalid = d.invalid || length < 0 || length > int64(len(d.data)-d.offset); d.invalid {
		return 0
	}
	return int(length)
}

func (d *blockDecoder) readString() string {
	length := d.readLength()
	d.offset += length
	return d.text[d.offset-length : d.offset]
}
