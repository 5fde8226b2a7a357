package recovery

import (
	"bytes"
	"fmt"

	"github.com/tristore/tristore/internal/checksum"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index/indexpb"
)

// spareCheckBytes is what a partChecker may read beyond four times the size of its version.
const spareCheckBytes = 4 << 30

// partChecker lets an orderSearch abandon an order at the first part that has another checksum. It never accepts an order.
type partChecker struct {
	version    *indexpb.Object
	readRecord recordReader
	// digests has the checksums of the byte ranges that were read, by their description.
	digests        map[string][]byte
	remainingBytes int64
}

// recordSlice is the bytes [start, end) of a record.
type recordSlice struct {
	locator    *clusterpb.Locator
	start, end int64
}

func newPartChecker(version *indexpb.Object, readRecord recordReader) *partChecker {
	return &partChecker{version: version, readRecord: readRecord, digests: map[string][]byte{}, remainingBytes: 4*int64(version.Size) + spareCheckBytes}
}

// isContradicted reports whether a part that ends in the last record of order differs from its stored checksum.
func (c *partChecker) isContradicted(order []*indexpb.Relocation) bool {
	if c.version.ChecksumAlgorithm == uint32(checksum.None) {
		return false
	}
	var lastStart, orderEnd, partEnd int64
	for _, relocation := range order {
		lastStart, orderEnd = orderEnd, orderEnd+int64(relocation.NewLocator.Length)
	}
	for _, part := range c.version.Parts {
		if partEnd += int64(part.Size); partEnd > orderEnd {
			break
		}
		if partEnd > lastStart && len(part.Checksum) > 0 {
			digest := c.computeDigest(sliceOrder(order, partEnd-int64(part.Size), partEnd))
			if digest != nil && !bytes.Equal(digest, part.Checksum) {
				return true
			}
		}
	}
	return false
}

// sliceOrder returns the locations of the object's bytes [start, end).
func sliceOrder(order []*indexpb.Relocation, start, end int64) (recordSlices []recordSlice) {
	for _, relocation := range order {
		length := int64(relocation.NewLocator.Length)
		if start < length && end > 0 {
			recordSlices = append(recordSlices, recordSlice{relocation.NewLocator, max(start, 0), min(end, length)})
		}
		start, end = start-length, end-length
	}
	return recordSlices
}

// computeDigest returns nil if a record is unreadable, or if remainingBytes is used up.
func (c *partChecker) computeDigest(recordSlices []recordSlice) []byte {
	description := fmt.Sprint(recordSlices) // It has the addresses of the locators.
	if digest, found := c.digests[description]; found || c.remainingBytes <= 0 {
		return digest
	}
	c.digests[description] = nil
	hash := checksum.Algorithm(c.version.ChecksumAlgorithm).New()
	for _, slice := range recordSlices {
		c.remainingBytes -= int64(slice.locator.Length)
		if hash == nil || !c.readRecord(slice.locator, func(data []byte) { hash.Write(data[slice.start:slice.end]) }) {
			return nil
		}
	}
	c.digests[description] = hash.Sum(nil)
	return c.digests[description]
}
