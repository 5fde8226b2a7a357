package repack

import (
	"cmp"
	"context"
	"slices"

	"github.com/tristore/tristore/internal/buffer"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/rewrite"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/extent/nametable"
	"github.com/tristore/tristore/internal/extent/packer"
	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/release"
)

// PointAfterNameTable follows the verification of a name table, to which nothing refers yet.
const PointAfterNameTable fault.Point = "repack.after_name_table"

// An output keeps its names unless its encrypted records are this many times as large as those names, and as the padding
// of a table. Otherwise a rewrite costs little more than a new table, or the table would waste more than 2% of space.
const (
	minRecordBytesPerNameByte    = 8
	minRecordBytesPerPaddingByte = 50
)

// getStoredOwner returns the owner in the output's record table.
func (r *outputRecord) getStoredOwner() format.Owner { return cmp.Or(r.unnamedOwner, r.Owner) }

// moveNamesToTable makes the encrypted records of plan unnamed. It precedes the first stripe of output, so that no
// unnamed record exists without a table.
func (r *Rewriter) moveNamesToTable(ctx context.Context, plan *Plan, request cluster.AllocationRequest, output *packer.Extent) error {
	table, nameIndexes := nametable.Table{ExtentID: output.ID()}, map[nametable.Name]uint32{}
	nameBytes, recordBytes := 0, 0
	records := slices.DeleteFunc(slices.Clone(plan.records), func(record *outputRecord) bool { return !record.isEncrypted })
	for _, record := range records {
		record.unnamedOwner = format.Owner{} // An earlier output of plan may have ended before it.
		recordBytes += record.countBytes()
		name := nametable.Name{BucketID: record.BucketID, Key: record.Key}
		if _, isListed := nameIndexes[name]; !isListed {
			nameIndexes[name] = uint32(len(table.Names))
			table.Names = append(table.Names, name)
			nameBytes += nametable.NameOverhead + len(name.Key)
		}
	}
	minRecordBytes := max(minRecordBytesPerNameByte*nameBytes, minRecordBytesPerPaddingByte*output.Geometry().DataShards()*drive.BlockSize)
	if recordBytes < minRecordBytes || !r.Source.Map().Supports(release.NameTables) {
		return nil
	}
	return r.writeNameTable(ctx, table, plan, request, func(tableID uint64) error {
		for _, record := range records {
			reference := nametable.Reference{FirstTableID: tableID, Index: nameIndexes[nametable.Name{BucketID: record.BucketID, Key: record.Key}]}
			record.unnamedOwner = reference.NewOwner(record.VersionID)
		}
		return nil
	})
}

// PlanNameTableAllocation is rewrite.PlanAllocation for the next name table of the extent of row.
func PlanNameTableAllocation(clusterMap *cluster.Map, row *clusterpb.Extent) (cluster.AllocationRequest, bool) {
	geometry, isPermitted := clusterMap.FindOutage().ChooseOutputGeometry(erasure.Geometry(row.Geometry))
	if !isPermitted {
		return cluster.AllocationRequest{}, false
	}
	return rewrite.PlanAllocation(clusterMap, clusterpb.RepackReason_ERASE, geometry)
}

// WriteNextNameTable writes table, whose names were found referenced after startedMs, for the extent of row.
// It calls commit once the table is verified, and before the collector may examine it.
func (r *Rewriter) WriteNextNameTable(ctx context.Context, row *clusterpb.Extent, table nametable.Table, startedMs int64, commit func(tableID uint64) error) error {
	request, isAllowed := PlanNameTableAllocation(r.Source.Map(), row)
	if !isAllowed {
		return cluster.ErrNoWritableGroup
	}
	return r.writeNameTable(ctx, table, &Plan{StartedMs: startedMs}, request, commit)
}

func (r *Rewriter) writeNameTable(ctx context.Context, table nametable.Table, plan *Plan, request cluster.AllocationRequest, commit func(tableID uint64) error) error {
	encoded := table.Encode()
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
		record := format.Record{Owner: table.NewOwner(), Data: buffer.Get(len(fragment)), Checksums: format.ComputeChecksums(fragment)}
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
	r.nameTableBytes.Add(float64(len(encoded)))
	r.hook.Reach(PointAfterNameTable)
	return commit(output.ID())
}
