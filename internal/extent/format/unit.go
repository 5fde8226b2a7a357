package format

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
)

const (
	unitMagic       = "TSU"
	formatVersion   = 1
	fixedHeaderSize = 32

	// MaxUnitBlockCount bounds the length of a unit: one record of MaxRecordSize with one data shard.
	MaxUnitBlockCount = 1100
)

// UnitHeader starts every unit of a stripe, identically in all slots (docs/formats/stripe.md).
type UnitHeader struct {
	Geometry erasure.Geometry
	ExtentID uint64
	// StripeBlock is the index of the stripe's first block in each shard file.
	StripeBlock uint32
	// BlockCount is the length of each unit.
	BlockCount uint32
	// PayloadLength includes the record table, which occupies the first RecordTableLength bytes.
	PayloadLength     uint32
	RecordTableLength uint32
	// UnitChecksums is indexed by slot. The entries of an excluded site are zero.
	UnitChecksums []uint32
}

func computeHeaderSize(geometry erasure.Geometry) int {
	return fixedHeaderSize + geometry.Width()*checksumSize
}

// ParseUnitHeader decodes the header at the start of unit, which is expected to be block stripeBlock
// of a shard of extentID. It does not check the block's trailer. Its errors wrap ErrCorrupt.
func ParseUnitHeader(unit []byte, extentID uint64, stripeBlock uint32) (UnitHeader, error) {
	header, err := decodeUnitHeader(unit)
	if err == nil && (header.ExtentID != extentID || header.StripeBlock != stripeBlock) {
		err = fmt.Errorf("it names block %d of extent %#x", header.StripeBlock, header.ExtentID)
	}
	if err != nil {
		return UnitHeader{}, fmt.Errorf("%w: unit header at block %d of extent %#x: %w", ErrCorrupt, stripeBlock, extentID, err)
	}
	return header, nil
}

func decodeUnitHeader(unit []byte) (UnitHeader, error) {
	if len(unit) < fixedHeaderSize || string(unit[:len(unitMagic)]) != unitMagic {
		return UnitHeader{}, fmt.Errorf("%d bytes do not start with magic %q", len(unit), unitMagic)
	}
	if version := unit[len(unitMagic)]; version != formatVersion {
		return UnitHeader{}, fmt.Errorf("format version is %d, expected %d", version, formatVersion)
	}
	header := UnitHeader{
		Geometry:          erasure.Geometry(binary.LittleEndian.Uint32(unit[4:])),
		ExtentID:          binary.LittleEndian.Uint64(unit[8:]),
		StripeBlock:       binary.LittleEndian.Uint32(unit[16:]),
		BlockCount:        binary.LittleEndian.Uint32(unit[20:]),
		PayloadLength:     binary.LittleEndian.Uint32(unit[24:]),
		RecordTableLength: binary.LittleEndian.Uint32(unit[28:]),
	}
	layout := header.Layout()
	if err := layout.validate(); err != nil {
		return UnitHeader{}, err
	}
	if header.RecordTableLength < recordTablePrefixSize || header.RecordTableLength > header.PayloadLength || int(header.PayloadLength) > layout.capacity() {
		return UnitHeader{}, fmt.Errorf("record table length %d and payload length %d do not fit capacity %d", header.RecordTableLength, header.PayloadLength, layout.capacity())
	}
	if size := computeHeaderSize(header.Geometry); len(unit) < size {
		return UnitHeader{}, fmt.Errorf("it has %d bytes, expected %d", len(unit), size)
	}
	header.UnitChecksums = make([]uint32, header.Geometry.Width())
	for slot := range header.UnitChecksums {
		header.UnitChecksums[slot] = binary.LittleEndian.Uint32(unit[fixedHeaderSize+slot*checksumSize:])
	}
	return header, nil
}

// validate checks a layout that was read from a unit header or a locator.
func (l StripeLayout) validate() error {
	if l.Blocks.End <= l.Blocks.Start || l.Blocks.Count() > MaxUnitBlockCount {
		return fmt.Errorf("unit of %d blocks at block %d, expected 1 to %d blocks", l.Blocks.Count(), l.Blocks.Start, MaxUnitBlockCount)
	}
	return l.Geometry.Validate()
}

func (h UnitHeader) Layout() StripeLayout {
	return StripeLayout{h.Geometry, BlockRange{h.StripeBlock, h.StripeBlock + h.BlockCount}}
}

func (h UnitHeader) Encode() []byte {
	encoded := append(make([]byte, 0, computeHeaderSize(h.Geometry)), unitMagic...)
	encoded = append(encoded, formatVersion)
	encoded = binary.LittleEndian.AppendUint32(encoded, uint32(h.Geometry))
	encoded = binary.LittleEndian.AppendUint64(encoded, h.ExtentID)
	for _, field := range [...]uint32{h.StripeBlock, h.BlockCount, h.PayloadLength, h.RecordTableLength} {
		encoded = binary.LittleEndian.AppendUint32(encoded, field)
	}
	for _, checksum := range h.UnitChecksums {
		encoded = binary.LittleEndian.AppendUint32(encoded, checksum)
	}
	return encoded
}

// FinishUnit writes the block trailers of a unit that was reconstructed from whole units of other
// slots, which also reproduces its header, and then verifies it as VerifyUnit does.
func (h UnitHeader) FinishUnit(slot int, unit []byte) error {
	drive.WriteTrailers(unit, h.ExtentID, slot, h.StripeBlock)
	return h.VerifyUnit(slot, unit)
}

// VerifyUnit checks that unit is the one that the writer produced for slot. It relies on the block
// trailers, which the caller has verified. Its errors wrap ErrCorrupt.
func (h UnitHeader) VerifyUnit(slot int, unit []byte) error {
	var problem string
	if len(unit) != int(h.BlockCount)*drive.BlockSize || !h.Geometry.Slots().Contains(slot) {
		problem = fmt.Sprintf("%d bytes, expected %d blocks in a slot of geometry %v", len(unit), h.BlockCount, h.Geometry)
	} else if !bytes.HasPrefix(unit, h.Encode()) {
		problem = "another header"
	} else if actual := ComputeUnitChecksum(h.Geometry, unit); actual != h.UnitChecksums[slot] {
		problem = fmt.Sprintf("checksum %08x, expected %08x", actual, h.UnitChecksums[slot])
	} else {
		return nil
	}
	return fmt.Errorf("%w: unit at block %d of extent %#x in slot %d has %s", ErrCorrupt, h.StripeBlock, h.ExtentID, slot, problem)
}

// ComputeUnitChecksum covers the coded bytes of the first block and the trailer of every other block.
// A trailer is already a CRC32C of its block, so the unit checksum needs no second pass over the data.
func ComputeUnitChecksum(geometry erasure.Geometry, unit []byte) uint32 {
	checksum := crc32.Checksum(unit[computeHeaderSize(geometry):drive.BlockPayloadSize], castagnoli)
	for end := 2 * drive.BlockSize; end <= len(unit); end += drive.BlockSize {
		checksum = crc32.Update(checksum, castagnoli, unit[end-drive.BlockSize+drive.BlockPayloadSize:end])
	}
	return checksum
}
