package repack

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/maintenance"
)

const (
	// planBytesPerRecord is the memory that describes one record, apart from its key.
	planBytesPerRecord = 400
	// concurrentRowReads bounds the object rows that are in memory.
	concurrentRowReads = 16
)

func estimatePlanBytes(key string) int { return planBytesPerRecord + len(key) }

// Plan is the records of one output. The zero value is empty.
type Plan struct {
	// StartedMs is a cluster time before the reads of the index that found the records referenced.
	StartedMs   int64
	records     []*outputRecord
	recordBytes uint64
	planBytes   int
}

// outputRecord is one record of an output, and the consecutive records of one object that it replaces.
type outputRecord struct {
	format.Owner
	sources      []*clusterpb.Locator
	checksums    []format.Checksums // Those stored with each source. They are set once it is read.
	locator      *clusterpb.Locator // It is set once the record is verified.
	isEncrypted  bool
	unnamedOwner format.Owner // Set if the key is in the output's name table.
}

func (r *outputRecord) indexKey() index.Key { return index.Key{BucketID: r.BucketID, Name: r.Key} }

func (r *outputRecord) countBytes() (byteCount int) {
	for _, source := range r.sources {
		byteCount += int(source.Length)
	}
	return byteCount
}

// AddRecord adds a referenced record. Records are read fastest if they are added in the order of their extents.
func (p *Plan) AddRecord(entry format.RecordEntry) {
	p.records = append(p.records, &outputRecord{Owner: entry.Owner, sources: []*clusterpb.Locator{entry.Locator}, isEncrypted: entry.IsEncrypted})
	p.recordBytes += uint64(entry.Locator.Length)
	p.planBytes += estimatePlanBytes(entry.Key)
}

// IsFull reports whether the plan must be executed before it takes another record. It allows a
// batch to exceed outputBytes, because an input that is divided leaves a small second output.
func (p *Plan) IsFull(outputBytes uint64, limits Limits) bool {
	return p.recordBytes >= 2*outputBytes || p.planBytes >= limits.planBytes
}

// mergeRecords joins the records that are consecutive in an object, such as those of a slow upload. Only
// the object's row shows that order. A stale row is harmless, because the relocation checks the order again.
func (p *Plan) mergeRecords(ctx context.Context, client *index.Client) error {
	candidates := map[index.Key][]*outputRecord{}
	for _, record := range p.records {
		if record.countBytes() < format.MaxRecordSize {
			candidates[record.indexKey()] = append(candidates[record.indexKey()], record)
		}
	}
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(concurrentRowReads)
	for key, records := range candidates {
		if len(records) == 1 {
			continue
		}
		reads.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, maintenance.CallTimeout)
			defer cancel()
			row, err := client.Get(ctx, key)
			if err != nil && !errors.Is(err, index.ErrNotFound) && !errors.Is(err, index.ErrBucketDeleted) {
				return fmt.Errorf("read the row of key %q in bucket %d: %w", key.Name, key.BucketID, err)
			}
			mergeConsecutive(records, row.GetLocators())
			return nil
		})
	}
	err := reads.Wait()
	p.records = slices.DeleteFunc(p.records, func(record *outputRecord) bool { return len(record.sources) == 0 })
	return err
}

// mergeConsecutive moves the source of each of records to the record that precedes it in locators, if it fits.
func mergeConsecutive(records []*outputRecord, locators []*clusterpb.Locator) {
	type position struct {
		extentID            uint64
		stripeBlock, offset uint32
	}
	byPosition := make(map[position]*outputRecord, len(records))
	for _, record := range records {
		source := record.sources[0]
		byPosition[position{source.ExtentId, source.StripeBlock, source.Offset}] = record
	}
	var previous *outputRecord
	for _, locator := range locators {
		record := byPosition[position{locator.ExtentId, locator.StripeBlock, locator.Offset}]
		if record == nil || previous == nil || previous.countBytes()+record.countBytes() > format.MaxRecordSize {
			previous = record
			continue
		}
		previous.sources = append(previous.sources, record.sources...)
		previous.isEncrypted = previous.isEncrypted && record.isEncrypted
		record.sources = nil
	}
}

// divideIntoStripes keeps the order of the inputs between stripes, so that each input is read once and
// sequentially. Within a stripe, it orders the records by key.
func (p *Plan) divideIntoStripes(geometry erasure.Geometry, limits Limits) (stripes [][]*outputRecord) {
	for records := p.records; len(records) > 0; {
		count := chooseStripeLength(records, geometry, limits)
		slices.SortStableFunc(records[:count], compareKeys)
		stripes = append(stripes, records[:count])
		records = records[count:]
	}
	return stripes
}

// chooseStripeLength returns how many of records form the next stripe. Every unit is padded to a whole
// block, so among the nearly full stripes it takes the one with the least padding.
func chooseStripeLength(records []*outputRecord, geometry erasure.Geometry, limits Limits) (bestCount int) {
	limit := format.ComputePackedPayloadLimit(geometry, limits.payloadBytes)
	shareBytes, leastPadding := 0, math.MaxInt
	for index, record := range records {
		shareBytes += format.RecordEntry{Owner: record.getStoredOwner(), Locator: &clusterpb.Locator{Length: uint32(record.countBytes())}}.PayloadShare()
		switch padding := format.ComputePadding(geometry, shareBytes); {
		case shareBytes > limit:
			return bestCount
		case shareBytes < limit-limit/16:
			bestCount = index + 1
		case padding <= leastPadding:
			bestCount = index + 1
			leastPadding = padding
		}
	}
	return len(records)
}

func compareKeys(a, b *outputRecord) int {
	return cmp.Or(cmp.Compare(a.BucketID, b.BucketID), cmp.Compare(a.Key, b.Key))
}
