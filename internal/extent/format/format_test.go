package format

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tristore/tristore/internal/buffer"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent/extenttest"
)

const (
	sampleExtentID    = 0x100000000042
	sampleStripeBlock = 17
)

func makeSampleRecords(sizes ...int) []Record {
	random := rand.NewChaCha8([32]byte{})
	var records []Record
	for index, size := range sizes {
		data := buffer.Get(size)
		_, _ = random.Read(data.Bytes)
		checksums := Checksums{Seed: uint32(index)}
		for chunk := range CountChunks(size) {
			checksums.Chunks = append(checksums.Chunks, computeChunkChecksum(checksums.Seed, chunk, getChunk(data.Bytes, chunk)))
		}
		records = append(records, Record{Owner{3, strings.Repeat("k", index+1), 9}, data, checksums})
	}
	return records
}

// encodeSampleStripe returns the units of a stripe by slot, with its header and record table.
func encodeSampleStripe(t testing.TB, geometry erasure.Geometry, sizes ...int) ([][]byte, UnitHeader, []RecordEntry) {
	encoder, err := erasure.NewEncoder(geometry)
	extenttest.RequireNoError(t, err)
	records := makeSampleRecords(sizes...)
	header, entries := PlanStripe(sampleExtentID, geometry, sampleStripeBlock, records)
	buffers, units := EncodeStripe(encoder, header, entries, records), make([][]byte, geometry.Width())
	for slot := range geometry.Slots().All() {
		units[slot] = buffers[slot].Bytes
	}
	header, err = ParseUnitHeader(units[geometry.DataSlot(0)], sampleExtentID, sampleStripeBlock)
	extenttest.RequireNoError(t, err)
	return units, header, entries
}

// Stored data must stay readable: a change of this value needs a new format version.
func TestStripeBytesAreStable(t *testing.T) {
	for geometry, expected := range map[erasure.Geometry]uint32{erasure.DefaultGeometry(12).WithoutLocalParity(): 1942302388, erasure.DefaultGeometry(12): 1965247922} {
		units, _, _ := encodeSampleStripe(t, geometry, 10, 70_000)
		extenttest.RequireEqual(t, "CRC-32 of all units", crc32.ChecksumIEEE(slices.Concat(units...)), expected)
	}
}

func TestRebuiltUnitEqualsOriginal(t *testing.T) {
	for _, geometry := range slices.Concat(erasure.GroupGeometries(12), erasure.GroupGeometries(36)) {
		units, header, _ := encodeSampleStripe(t, geometry, 1, 200_000, 4096)
		for slot := range geometry.Slots().All() {
			original := units[slot]
			extenttest.RequireEqual(t, "trailers are valid", drive.VerifyBlocks(original, sampleExtentID, slot, sampleStripeBlock).AllValid(), true)
			units[slot] = make([]byte, len(original))
			extenttest.RequireNoError(t, geometry.Reconstruct(units, geometry.Slots(), erasure.SlotSetOf(slot)))
			extenttest.RequireNoError(t, header.FinishUnit(slot, units[slot]))
			extenttest.RequireEqual(t, "rebuilt unit equals the original", bytes.Equal(units[slot], original), true)
		}
	}
}

func TestRebuiltUnitWithAnyWrongByteIsRejected(t *testing.T) {
	units, header, _ := encodeSampleStripe(t, erasure.DefaultGeometry(12), 40_000)
	for index := range units[8] {
		if index%drive.BlockSize < drive.BlockPayloadSize {
			unit := bytes.Clone(units[8])
			unit[index] ^= 0x10
			extenttest.RequireError(t, header.FinishUnit(8, unit), ErrCorrupt)
		}
	}
	extenttest.RequireError(t, header.FinishUnit(7, units[8]), ErrCorrupt)
}

func TestUnitHeaderOfAnotherPositionOrVersionIsRejected(t *testing.T) {
	units, _, _ := encodeSampleStripe(t, erasure.DefaultGeometry(12), 10)
	_, err := ParseUnitHeader(units[0], sampleExtentID+1, sampleStripeBlock)
	extenttest.RequireError(t, err, ErrCorrupt)
	_, err = ParseUnitHeader(units[0], sampleExtentID, sampleStripeBlock+1)
	extenttest.RequireError(t, err, ErrCorrupt)
	units[0][len(unitMagic)]++
	_, err = ParseUnitHeader(units[0], sampleExtentID, sampleStripeBlock)
	extenttest.RequireError(t, err, ErrCorrupt)
}

func TestRecordTableThatOmitsRecordIsRejected(t *testing.T) {
	_, header, entries := encodeSampleStripe(t, erasure.DefaultGeometry(12), 10, 20, 30)
	_, err := ParseRecordTable(encodeRecordTable(entries[:2], 0), header)
	extenttest.RequireError(t, err, ErrCorrupt)
}

func TestLargestStripeFitsUnitLimit(t *testing.T) {
	layout := newStripeLayout(erasure.DefaultGeometry(3), 0, MaxStripePayload+recordTablePrefixSize)
	extenttest.RequireNoError(t, layout.validate())
	extenttest.RequireEqual(t, "the largest record fits a stripe", fixedEntrySize+MaxKeySize+computeStoredSize(MaxRecordSize) <= MaxStripePayload, true)
	extenttest.RequireEqual(t, "a unit fits a drive request", MaxUnitBlockCount <= drive.MaxRequestBlocks, true)
}

func FuzzParseUnitHeader(f *testing.F) {
	for _, geometry := range erasure.GroupGeometries(12) {
		_, header, _ := encodeSampleStripe(f, geometry, 100_000)
		f.Add(header.Encode())
	}
	f.Fuzz(func(t *testing.T, unit []byte) {
		header, err := ParseUnitHeader(unit, sampleExtentID, sampleStripeBlock)
		if err != nil {
			extenttest.RequireError(t, err, ErrCorrupt)
			return
		}
		extenttest.RequireEqual(t, "the header encodes to its input", bytes.HasPrefix(unit, header.Encode()), true)
		requireSegmentsInside(t, header.Layout(), 0, int(header.PayloadLength))
	})
}

func FuzzParseRecordTable(f *testing.F) {
	_, header, entries := encodeSampleStripe(f, erasure.DefaultGeometry(12), 1, 100_000, 5)
	f.Add(encodeRecordTable(entries, 0)[recordTablePrefixSize:])
	f.Fuzz(func(t *testing.T, body []byte) {
		recordTable := append(binary.LittleEndian.AppendUint32(nil, crc32.Checksum(body, castagnoli)), body...)
		parsed, err := ParseRecordTable(recordTable, header)
		if err != nil {
			extenttest.RequireError(t, err, ErrCorrupt)
			return
		}
		extenttest.RequireEqual(t, "the entries encode to their input", bytes.Equal(encodeRecordTable(parsed, 0), recordTable), true)
		for _, entry := range parsed {
			_, err := ParseLocator(entry.Locator)
			extenttest.RequireNoError(t, err)
		}
	})
}

func FuzzParseLocator(f *testing.F) {
	f.Add(uint32(erasure.DefaultGeometry(12)), uint32(5), uint32(3), uint32(100), uint32(70_000))
	f.Fuzz(func(t *testing.T, geometry, stripeBlock, blockCount, offset, length uint32) {
		layout, err := ParseLocator(&clusterpb.Locator{Geometry: geometry, StripeBlock: stripeBlock, UnitBlockCount: blockCount, Offset: offset, Length: length})
		if err != nil {
			extenttest.RequireError(t, err, ErrCorrupt)
			return
		}
		requireSegmentsInside(t, layout, int(offset), computeStoredSize(int(length)))
	})
}

func requireSegmentsInside(t *testing.T, layout StripeLayout, offset, length int) {
	for _, found := range layout.FindSegments(offset, length) {
		if !layout.Geometry.DataSlots().Contains(found.Slot) || !layout.Blocks.Contains(found.Blocks) {
			t.Fatalf("segment %v is outside layout %v", found, layout)
		}
	}
}

// BenchmarkEncodeStripe rotates its records and units, because on a gateway those have left the processor's caches.
func BenchmarkEncodeStripe(b *testing.B) {
	const stripeCount, recordCount, recordSize = 32, 16, 160_000
	var records [stripeCount][]Record
	for index := range records {
		records[index] = makeSampleRecords(slices.Repeat([]int{recordSize}, recordCount)...)
	}
	for _, width := range []int{12, 36} {
		geometry := erasure.DefaultGeometry(width)
		encoder, _ := erasure.NewEncoder(geometry)
		var units [stripeCount][]*buffer.Buffer
		encodeStripe := func(index int) {
			for _, unit := range units[index] {
				unit.Release()
			}
			header, entries := PlanStripe(sampleExtentID, geometry, 0, records[index])
			units[index] = EncodeStripe(encoder, header, entries, records[index])
		}
		b.Run(geometry.String(), func(b *testing.B) {
			b.SetBytes(recordCount * recordSize)
			for index := range stripeCount {
				encodeStripe(index)
			}
			for index := 0; b.Loop(); index++ {
				encodeStripe(index % stripeCount)
			}
		})
	}
}
