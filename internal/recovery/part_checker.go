package recovery

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/tristore/tristore/internal/checksum"
	"github.com/tristore/tristore/internal/encryption"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/object"
)

// spareCheckBytes is what a partChecker may read beyond four times the size of its version.
const spareCheckBytes = 4 << 30

// partChecker lets an orderSearch abandon an order at the first part that has another checksum, or that fails its
// authentication. It never accepts an order.
type partChecker struct {
	version *indexpb.Object
	content contentReader
	// isWrong has the results for the byte ranges that were read, by their description.
	isWrong        map[string]bool
	remainingBytes int64
}

func newPartChecker(version *indexpb.Object, content contentReader) *partChecker {
	return &partChecker{version: version, content: content, isWrong: map[string]bool{}, remainingBytes: 4*int64(version.Size) + spareCheckBytes}
}

// isContradicted reports whether a part that ends in the last record of order has other bytes.
func (c *partChecker) isContradicted(order []*indexpb.Relocation) bool {
	var lastStart, orderEnd, partEnd int64
	for _, relocation := range order {
		lastStart, orderEnd = orderEnd, orderEnd+int64(relocation.NewLocator.Length)
	}
	for partIndex, part := range c.version.Parts {
		partStart := partEnd
		if partEnd += object.ComputeStoredSize(part); partEnd > orderEnd {
			break
		}
		if partEnd > lastStart && len(part.Checksum)+len(part.Envelope) > 0 && c.hasOtherBytes(partIndex, sliceOrder(order, partStart, partEnd)) {
			return true
		}
	}
	return false
}

// hasOtherBytes returns false if a record is unreadable, or if remainingBytes is used up.
func (c *partChecker) hasOtherBytes(partIndex int, recordSlices []recordSlice) bool {
	description := fmt.Sprint(partIndex, recordSlices) // It has the addresses of the locators.
	if isWrong, found := c.isWrong[description]; found || c.remainingBytes <= 0 {
		return isWrong
	}
	for _, slice := range recordSlices {
		c.remainingBytes -= int64(slice.locator.Length)
	}
	part, hash := c.version.Parts[partIndex], checksum.Algorithm(c.version.ChecksumAlgorithm).New()
	hasChecksum, output := hash != nil && len(part.Checksum) > 0, io.Discard
	if hasChecksum {
		output = hash
	}
	err := c.content.copyStream(output, part, recordSlices)
	c.isWrong[description] = errors.Is(err, encryption.ErrAuthentication) || err == nil && hasChecksum && !bytes.Equal(hash.Sum(nil), part.Checksum)
	return c.isWrong[description]
}
