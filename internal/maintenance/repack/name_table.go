package repack

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/tristore/tristore/internal/buffer"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/maintenance"
	"github.com/tristore/tristore/internal/release"
)

const (
	// nameTableLabel is the key of the records of a name table. The digit is the format version.
	nameTableLabel = "names.1"
	// An output has a name table only if its encrypted records are minNameTableGain times as large.
	minNameTableGain     = 8
	nameTableHeaderBytes = 5
	nameHeaderBytes      = 10
)

// ErrIncompleteNameTable reports the remains of a writer that failed.
var ErrIncompleteNameTable = errors.New("the name table is incomplete")

// NameTable lists the keys that may refer to the unnamed records of one output. Those records are encrypted, and their
// entries have no key, so the output holds nothing of an object whose row is erased. The table is an extent of its own,
// and an erasure replaces it alone.
type NameTable struct {
	ExtentID uint64 // Of the output.
	// IsFirst marks the table to which the unnamed records refer. The output's row lists its successors.
	IsFirst bool
	Keys    []index.Key
}

// FindFirstNameTable returns the ID of the extent with the first name table, if owner is that of an unnamed record.
func FindFirstNameTable(owner format.Owner) (tableID uint64, isUnnamed bool) {
	return owner.VersionID, owner.BucketID == 0 && owner.Key == ""
}

// IsNameTableRecord reports whether owner is that of a fragment of a name table, in any format version.
func IsNameTableRecord(owner format.Owner) bool { return owner.BucketID == 0 && owner.Key != "" }

func (t NameTable) encode() []byte {
	encoded := binary.LittleEndian.AppendUint32(nil, uint32(len(t.Keys)))
	encoded = append(encoded, 0)
	if t.IsFirst {
		encoded[nameTableHeaderBytes-1] = 1
	}
	for _, key := range t.Keys {
		encoded = binary.LittleEndian.AppendUint64(encoded, key.BucketID)
		encoded = append(binary.LittleEndian.AppendUint16(encoded, uint16(len(key.Name))), key.Name...)
	}
	return encoded
}

// DecodeNameTable takes the concatenated records of a table's extent, and their owner.
func DecodeNameTable(owner format.Owner, encoded []byte) (NameTable, error) {
	if len(encoded) < nameTableHeaderBytes {
		return NameTable{}, ErrIncompleteNameTable
	}
	if owner.BucketID != 0 || owner.Key != nameTableLabel {
		return NameTable{}, fmt.Errorf("a name table has the label %q, expected %q: %w", owner.Key, nameTableLabel, release.ErrUnknownEncoding)
	}
	table := NameTable{ExtentID: owner.VersionID, IsFirst: encoded[nameTableHeaderBytes-1] == 1}
	remaining := encoded[nameTableHeaderBytes:]
	for range binary.LittleEndian.Uint32(encoded) {
		length := nameHeaderBytes
		if len(remaining) >= length {
			length += int(binary.LittleEndian.Uint16(remaining[8:]))
		}
		if len(remaining) < length {
			return NameTable{}, ErrIncompleteNameTable
		}
		table.Keys = append(table.Keys, index.Key{BucketID: binary.LittleEndian.Uint64(remaining), Name: string(remaining[nameHeaderBytes:length])})
		remaining = remaining[length:]
	}
	return table, nil
}

// selectUnnamedKeys returns, in the order of the plan, the keys whose records are all encrypted. It returns none if
// rewriting those records would cost little more than replacing their table.
func (p *Plan) selectUnnamedKeys(geometry erasure.Geometry) (keys []index.Key) {
	hasClearText := map[index.Key]bool{}
	for _, record := range p.records {
		hasClearText[record.indexKey()] = hasClearText[record.indexKey()] || !record.isEncrypted
	}
	isListed := map[index.Key]bool{}
	tableBytes, recordBytes := geometry.DataShards()*drive.BlockSize, 0
	for _, record := range p.records {
		key := record.indexKey()
		if hasClearText[key] {
			continue
		}
		recordBytes += record.countBytes()
		if !isListed[key] {
			isListed[key] = true
			keys = append(keys, key)
			tableBytes += nameHeaderBytes + len(key.Name)
		}
	}
	if recordBytes < minNameTableGain*tableBytes {
		return nil
	}
	return keys
}

// moveNamesToTable sets the stored owners of the plan's records. It writes the table first, so that no output has an
// unnamed record without one.
func (r *Rewriter) moveNamesToTable(ctx context.Context, plan *Plan, request cluster.AllocationRequest, outputID uint64, geometry erasure.Geometry) error {
	keys := plan.selectUnnamedKeys(geometry)
	if len(keys) == 0 || !r.Source.Map().Supports(release.NameTables) {
		return nil
	}
	return r.writeNameTable(ctx, NameTable{ExtentID: outputID, IsFirst: true, Keys: keys}, plan, request, func(tableID uint64) error {
		isUnnamed := make(map[index.Key]bool, len(keys))
		for _, key := range keys {
			isUnnamed[key] = true
		}
		for _, record := range plan.records {
			if isUnnamed[record.indexKey()] {
				record.nameTableID = tableID
			}
		}
		return nil
	})
}

// ReplaceNameTable writes table, which has the keys of the table in formerID that were not proved unreferenced since
// plan.StartedMs, and lists it in its output's row. The collector then finds the former table unneeded.
func (r *Rewriter) ReplaceNameTable(ctx context.Context, formerID uint64, table NameTable, plan *Plan, reason clusterpb.RepackReason) error {
	ctx, cancel := context.WithTimeout(ctx, maintenance.TaskTimeout)
	defer cancel()
	request, isAllowed := PlanAllocation(r.Source.Map(), reason)
	if !isAllowed {
		return cluster.ErrNoWritableGroup
	}
	return r.writeNameTable(ctx, table, plan, request, func(tableID uint64) error {
		row, err := r.Table.GetExtent(ctx, table.ExtentID)
		if err != nil {
			return err
		}
		listedRows, err := r.Table.GetExtents(ctx, row.NameTableIds)
		if err != nil {
			return err
		}
		deletedIDs := slices.DeleteFunc(slices.Clone(row.NameTableIds), func(id uint64) bool {
			return slices.ContainsFunc(listedRows, func(listed *clusterpb.Extent) bool { return listed.Id == id })
		})
		_, err = cluster.ModifyExtent(ctx, r.Table, row, func(current *clusterpb.Extent) bool {
			if len(current.NameTableIds) == 0 {
				current.NameTableIds = []uint64{formerID}
			}
			current.NameTableIds = append(slices.DeleteFunc(current.NameTableIds, func(id uint64) bool { return slices.Contains(deletedIDs, id) }), tableID)
			return true
		})
		return err
	})
}

// writeNameTable calls use once the table is sealed and read back, and before the collector may measure it.
func (r *Rewriter) writeNameTable(ctx context.Context, table NameTable, plan *Plan, request cluster.AllocationRequest, use func(tableID uint64) error) error {
	encoded := table.encode()
	request.OutputBytes = uint64(len(encoded))
	output, err := r.packer.Open(ctx, request)
	if err != nil {
		return err
	}
	defer output.Close(ctx)
	if err := r.checkErasureRequest(ctx, plan); err != nil {
		return err
	}
	var written []*outputRecord
	for fragment := range slices.Chunk(encoded, format.MaxRecordSize) {
		record := format.Record{
			Owner: format.Owner{Key: nameTableLabel, VersionID: table.ExtentID}, Data: buffer.Get(len(fragment)), Checksums: format.ComputeChecksums(fragment),
		}
		copy(record.Data.Bytes, fragment)
		source := &clusterpb.Locator{Length: uint32(len(fragment)), ChecksumSeed: record.Checksums.Seed}
		written = append(written, &outputRecord{Owner: record.Owner, sources: []*clusterpb.Locator{source}, checksums: []format.Checksums{record.Checksums}})
		if err := output.AppendStripe(ctx, []format.Record{record}); err != nil {
			return err
		}
	}
	if err := output.Seal(ctx); err != nil {
		return err
	}
	if err := verifyOutput(ctx, output, written); err != nil {
		r.rejectedOutputs.Inc()
		return err
	}
	r.hook.Reach(PointAfterNameTable)
	return use(output.ID())
}
