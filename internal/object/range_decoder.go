package object

import (
	"context"

	"github.com/tristore/tristore/internal/buffer"
	"github.com/tristore/tristore/internal/encryption"
	"github.com/tristore/tristore/internal/extent/reader"
	"github.com/tristore/tristore/internal/index/indexpb"
)

// rangeDecoder turns the stored bytes of a range of an object into its plaintext. The records of an object hold
// the concatenation of its parts, each of which is encrypted under its own key, or is in clear text.
type rangeDecoder struct {
	store  *Store
	object *Object
	// storedOffset and storedLength locate the range in the concatenation of the object's records.
	storedOffset, storedLength int64
	// partRanges are those that remain. decryptor belongs to the first, and is nil until that has begun.
	partRanges []partRange
	decryptor  *encryption.Decryptor
	// plaintext is the output of the decodePiece in progress.
	plaintext []byte
}

// partRange is length bytes at offset in the plaintext of part. The stored bytes that remain are storedLength.
type partRange struct {
	part                         *indexpb.ObjectPart
	offset, length, storedLength int64
}

func (s *Store) newRangeDecoder(object *Object, offset, length int64) *rangeDecoder {
	d := &rangeDecoder{store: s, object: object}
	parts := object.row.Parts
	if len(parts) == 0 {
		parts = []*indexpb.ObjectPart{{Size: object.row.Size, Envelope: object.row.Envelope}}
	}
	for _, part := range parts {
		size := int64(part.Size)
		if length == 0 {
			break
		}
		if offset >= size {
			_, storedSize := locateStoredRange(part, 0, size)
			d.storedOffset += storedSize
			offset -= size
			continue
		}
		selected := partRange{part: part, offset: offset, length: min(length, size-offset)}
		var storedOffset int64
		storedOffset, selected.storedLength = locateStoredRange(part, offset, selected.length)
		d.storedOffset += storedOffset
		d.storedLength += selected.storedLength
		d.partRanges = append(d.partRanges, selected)
		offset = 0
		length -= selected.length
	}
	return d
}

func locateStoredRange(part *indexpb.ObjectPart, offset, length int64) (storedOffset, storedLength int64) {
	if len(part.Envelope) == 0 {
		return offset, length
	}
	return encryption.LocateChunks(int64(part.Size), offset, length)
}

// limitPieceLength shortens the next piece, so that it lies in one part.
func (d *rangeDecoder) limitPieceLength(length int) int {
	return int(min(int64(length), d.partRanges[0].storedLength))
}

// decodePiece consumes the next length stored bytes from download, and returns the plaintext that they
// complete, which may be empty. The caller releases it.
func (d *rangeDecoder) decodePiece(ctx context.Context, download *reader.Download, length int) (*buffer.Buffer, error) {
	current := &d.partRanges[0]
	if d.decryptor == nil && len(current.part.Envelope) > 0 {
		dataKey, err := d.findDataKey(ctx, current.part)
		if err != nil {
			return nil, err
		}
		d.decryptor = dataKey.NewDecryptor(int64(current.part.Size), current.offset, current.length)
	}
	capacity := length
	if d.decryptor != nil {
		capacity = d.decryptor.ComputeStorageSize(length)
	}
	output := buffer.Get(capacity)
	d.plaintext = output.Bytes[:0]
	err := download.Send(ctx, d, length)
	output.Bytes = d.plaintext
	d.plaintext = nil
	if err != nil {
		output.Release()
		return nil, err
	}
	current.storedLength -= int64(length)
	if current.storedLength == 0 {
		d.partRanges = d.partRanges[1:]
		d.decryptor = nil
	}
	return output, nil
}

// Write implements io.Writer for decodePiece.
func (d *rangeDecoder) Write(stored []byte) (_ int, err error) {
	if d.decryptor == nil {
		d.plaintext = append(d.plaintext, stored...)
	} else {
		d.plaintext, err = d.decryptor.Decrypt(d.plaintext, stored)
	}
	return len(stored), err
}

func (d *rangeDecoder) findDataKey(ctx context.Context, part *indexpb.ObjectPart) (*encryption.DataKey, error) {
	if len(d.object.row.Parts) == 0 {
		return d.object.dataKey, nil
	}
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	dataKey, _, err := d.store.config.Keys.OpenEnvelope(ctx, part.Envelope)
	return dataKey, err
}
