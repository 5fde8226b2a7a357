package recovery

import (
	"cmp"
	"errors"
	"io"

	"github.com/tristore/tristore/internal/buffer"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/object"
)

// contentReader reads the plaintext of a version from records that may be its copies.
type contentReader struct {
	readRecord recordReader
	openKey    object.KeyOpener
}

// recordSlice is the bytes [start, end) of a record.
type recordSlice struct {
	locator    *clusterpb.Locator
	start, end int64
}

var errUnreadableRecord = errors.New("a record is unreadable")

// sliceOrder returns the locations of the stored bytes [start, end) of an object.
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

// copyStream writes the plaintext of stream, whose stored bytes are recordSlices, to output. The error wraps
// encryption.ErrAuthentication if they are other bytes, or in another order.
func (r contentReader) copyStream(output io.Writer, stream *indexpb.ObjectPart, recordSlices []recordSlice) (err error) {
	decoder := object.NewRangeDecoder([]*indexpb.ObjectPart{stream}, 0, int64(stream.Size), r.openKey)
	for _, slice := range recordSlices {
		isRead := r.readRecord(slice.locator, func(data []byte) {
			var plaintext *buffer.Buffer
			if plaintext, err = decoder.Decode(data[slice.start:slice.end]); err == nil {
				_, err = output.Write(plaintext.Bytes)
				plaintext.Release()
			}
		})
		if !isRead || err != nil {
			return cmp.Or(err, errUnreadableRecord)
		}
	}
	return nil
}
