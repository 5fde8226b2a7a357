package object

import (
	"fmt"

	"github.com/tristore/tristore/internal/buffer"
	"github.com/tristore/tristore/internal/encryption"
	"github.com/tristore/tristore/internal/index/indexpb"
)

// KeyOpener returns the data key in an envelope.
type KeyOpener func(envelope []byte) (*encryption.DataKey, error)

// RangeDecoder turns the stored bytes of a range of an object into its plaintext.
type RangeDecoder struct {
	// StoredOffset and StoredLength locate the range in the concatenation of the object's records.
	StoredOffset, StoredLength int64

	openKey KeyOpener
	// hasCiphertext is false if Decode would only copy its input.
	hasCiphertext bool
	// streamRanges are those that remain. decryptor belongs to the first, and is nil until that has begun.
	streamRanges []streamRange
	decryptor    *encryption.Decryptor
}

// streamRange is length bytes at offset in the plaintext of stream. The stored bytes that remain are storedLength.
type streamRange struct {
	stream                       *indexpb.ObjectPart
	offset, length, storedLength int64
}

// NewRangeDecoder returns the decoder of length bytes at offset in the plaintext of streams, which come from Object.ListStreams.
func NewRangeDecoder(streams []*indexpb.ObjectPart, offset, length int64, openKey KeyOpener) *RangeDecoder {
	d := &RangeDecoder{openKey: openKey}
	for _, stream := range streams {
		size := int64(stream.Size)
		if length == 0 {
			break
		}
		if offset >= size {
			d.StoredOffset += ComputeStoredSize(stream)
			offset -= size
			continue
		}
		selected := streamRange{stream: stream, offset: offset, length: min(length, size-offset)}
		storedOffset := offset
		selected.storedLength = selected.length
		if len(stream.Envelope) > 0 {
			d.hasCiphertext = true
			storedOffset, selected.storedLength = encryption.LocateChunks(size, offset, selected.length)
		}
		d.StoredOffset += storedOffset
		d.StoredLength += selected.storedLength
		d.streamRanges = append(d.streamRanges, selected)
		offset = 0
		length -= selected.length
	}
	return d
}

// ComputeStoredSize returns the bytes that stream occupies in records.
func ComputeStoredSize(stream *indexpb.ObjectPart) int64 {
	if len(stream.Envelope) == 0 {
		return int64(stream.Size)
	}
	return encryption.ComputeStoredSize(int64(stream.Size))
}

// forkChunks returns an independent decoder of the storedLength bytes that follow the next skippedBytes. It returns nil
// unless those bytes are whole encrypted chunks of one stream, of which only the last may be partly outside the range.
func (d *RangeDecoder) forkChunks(skippedBytes, storedLength int64) *RangeDecoder {
	for _, candidate := range d.streamRanges {
		if skippedBytes >= candidate.storedLength {
			skippedBytes -= candidate.storedLength
			continue
		}
		if forked, ok := candidate.selectChunks(skippedBytes, storedLength); ok {
			return &RangeDecoder{openKey: d.openKey, hasCiphertext: true, streamRanges: []streamRange{forked}}
		}
		break
	}
	return nil
}

// skipChunks consumes storedLength bytes that a result of forkChunks has decoded.
func (d *RangeDecoder) skipChunks(storedLength int64) {
	current := &d.streamRanges[0]
	d.decryptor = nil
	if storedLength == current.storedLength {
		d.streamRanges = d.streamRanges[1:]
	} else {
		*current, _ = current.selectChunks(storedLength, current.storedLength-storedLength)
	}
}

// selectChunks returns the range of storedLength bytes after skippedBytes of the remaining ones, under the conditions of forkChunks.
func (r streamRange) selectChunks(skippedBytes, storedLength int64) (selected streamRange, ok bool) {
	rangeOffset, rangeLength := encryption.LocateChunks(int64(r.stream.Size), r.offset, r.length)
	storedOffset := rangeOffset + rangeLength - r.storedLength + skippedBytes
	offset, endOffset := storedOffset/encryption.StoredChunkSize*encryption.ChunkSize, r.offset+r.length
	remainingBytes := r.storedLength - skippedBytes - storedLength
	if remainingBytes > 0 {
		endOffset = offset + storedLength/encryption.StoredChunkSize*encryption.ChunkSize
	}
	hasWholeChunks := storedOffset%encryption.StoredChunkSize == 0 && offset >= r.offset &&
		(remainingBytes == 0 || remainingBytes > 0 && storedLength%encryption.StoredChunkSize == 0)
	return streamRange{r.stream, offset, endOffset - offset, storedLength}, hasWholeChunks && len(r.stream.Envelope) > 0
}

// Decode takes the next stored bytes, and returns the authenticated plaintext that they complete, which may be empty.
// The caller releases it.
func (d *RangeDecoder) Decode(stored []byte) (*buffer.Buffer, error) {
	capacity := len(stored)
	if d.decryptor != nil {
		capacity += d.decryptor.CountPendingBytes()
	}
	output := buffer.Get(capacity)
	output.Bytes = output.Bytes[:0]
	for len(stored) > 0 {
		count, err := d.decodeStream(output, stored)
		if err != nil {
			output.Release()
			return nil, err
		}
		stored = stored[count:]
	}
	return output, nil
}

// decodeStream consumes the prefix of stored that belongs to the current stream, and returns its length.
func (d *RangeDecoder) decodeStream(output *buffer.Buffer, stored []byte) (count int, err error) {
	if len(d.streamRanges) == 0 {
		return 0, fmt.Errorf("the records have %d bytes after the end of the object", len(stored))
	}
	current := &d.streamRanges[0]
	if d.decryptor == nil && len(current.stream.Envelope) > 0 {
		dataKey, err := d.openKey(current.stream.Envelope)
		if err != nil {
			return 0, err
		}
		d.decryptor = dataKey.NewDecryptor(int64(current.stream.Size), current.offset, current.length)
	}
	stored = stored[:min(int64(len(stored)), current.storedLength)]
	if d.decryptor == nil {
		output.Bytes = append(output.Bytes, stored...)
	} else if output.Bytes, err = d.decryptor.Decrypt(output.Bytes, stored); err != nil {
		return 0, err
	}
	if current.storedLength -= int64(len(stored)); current.storedLength == 0 {
		d.streamRanges, d.decryptor = d.streamRanges[1:], nil
	}
	return len(stored), nil
}
